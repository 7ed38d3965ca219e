//! Builds the libraries that inject faults into a child process.

use std::path::{Path, PathBuf};
use std::process::Command;

/// Compiles `tests/{name}.c` for `LD_PRELOAD`, and returns the library's path in `output_directory`.
pub fn compile_library(name: &str, output_directory: &Path) -> PathBuf {
    let library_path = output_directory.join(format!("{name}.so"));
    let source = format!("{}/tests/{name}.c", env!("CARGO_MANIFEST_DIR"));
    let arguments = ["-shared", "-fPIC", "-Wall", "-Wextra", "-Werror", &source, "-o"];
    assert!(Command::new("cc").args(arguments).arg(&library_path).status().unwrap().success());
    library_path
}
