#!/usr/bin/env bash
# Lints, compiles and tests the Kotlin binding that `bindings/generate kotlin` wrote to the directory $1.
# It needs an active conda environment with kotlin and ktlint, Debian's libjna-java and junit4, and `ruvo` on the PATH.
set -euo pipefail
generated_directory=$(realpath "$1")
cd "$(dirname "$0")"
kotlin_libraries=$CONDA_PREFIX/libexec/kotlin/lib
classpath=/usr/share/java/jna.jar:/usr/share/java/junit4.jar
for library in kotlin-stdlib kotlin-test kotlinx-coroutines-core-jvm; do
    classpath+=:$kotlin_libraries/$library.jar
done

ktlint
kotlinc -Werror -classpath "$classpath" -d "$generated_directory/ruvo.jar" "$generated_directory/ruvo" benchmark src test
../with-cluster java -classpath "$classpath:$generated_directory/ruvo.jar" -Djna.library.path="$generated_directory" \
    org.junit.runner.JUnitCore ruvo.ClientTest
