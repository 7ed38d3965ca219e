# shellcheck shell=bash
# Installs the requirements in the file $1 of this directory, generates the Protobuf modules, and activates both.
source_directory=$(realpath "$(dirname "${BASH_SOURCE[0]}")")
target_directory=$(dirname "$source_directory")/target
generated_directory=$target_directory/promise-check/generated

[ -d "$target_directory/python" ] || python3 -m venv "$target_directory/python"
export PATH=$target_directory/python/bin:$PATH
pip install --quiet --disable-pip-version-check -r "$source_directory/$1"

proto_directory=$source_directory/../crates/ruvo-protocol/proto
mkdir -p "$generated_directory"
python -m grpc_tools.protoc -I "$proto_directory" --python_out "$generated_directory" --pyi_out "$generated_directory" \
    group.proto identity.proto object.proto relay.proto
export PYTHONPATH=$source_directory:$generated_directory
