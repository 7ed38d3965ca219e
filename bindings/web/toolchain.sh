# shellcheck shell=bash
# Selects a Rust that can build WebAssembly. Source it in the repository's root.
WASM_TARGET=wasm32-unknown-unknown
CONDA_RUST_VERSION=1.96.0
# Cargo locks a target directory, and the other builds of a release run beside this one.
export CARGO_TARGET_DIR=${CARGO_TARGET_DIR:-$PWD/target}/wasm
TOOL_DIRECTORY=$CARGO_TARGET_DIR/tools
# The store uses none of these extensions.
export SQLITE_WASM_RS_FLAGS
SQLITE_WASM_RS_FLAGS=$(echo -USQLITE_ENABLE_{DBSTAT_VTAB,FTS5,MATH_FUNCTIONS,PREUPDATE_HOOK,RTREE,SESSION} -DSQLITE_OMIT_JSON)

if ! command -v "${CC_wasm32_unknown_unknown:-clang}" >/dev/null; then
    echo "SQLCipher needs clang for WebAssembly. On Debian, run: apt-get install clang llvm" >&2
    exit 1
fi
if [ ! -d "$(rustc --print target-libdir --target $WASM_TARGET)" ]; then
    if ! command -v micromamba >/dev/null; then
        echo "Rust lacks the target $WASM_TARGET. Run: rustup target add $WASM_TARGET" >&2
        exit 1
    fi
    [ -x "$TOOL_DIRECTORY/rust/bin/rustc" ] ||
        micromamba create --quiet --yes --no-deps --prefix "$TOOL_DIRECTORY/rust" --channel conda-forge \
            {rust,rust-std-$WASM_TARGET,"rust-std-$(rustc --print host-tuple)"}=$CONDA_RUST_VERSION >&2
    PATH=$TOOL_DIRECTORY/rust/bin:$PATH
fi
