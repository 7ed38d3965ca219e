//! Runs `ruvo device` with a wrong clock, and optionally kills it.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use serde_json::Value;

use crate::fixture::TIMEOUT;

/// The result of a command, or its error code, which is [`KILLED`] if it did not finish.
pub type Outcome = Result<Value, String>;

pub const KILLED: &str = "killed";

/// A device's directory and clock.
#[derive(Clone)]
pub struct Installation {
    pub directory: PathBuf,
    pub clock_library: PathBuf,
    pub clock_offset_s: i64,
}

impl Installation {
    /// Runs a command, and sends it SIGKILL after `kill_delay`.
    pub fn run_command(&self, arguments: &[&str], kill_delay: Option<Duration>) -> Outcome {
        let mut command = Command::new(env!("CARGO_BIN_EXE_ruvo"));
        command.args(["--json", "device", "--timeout", &format!("{}s", TIMEOUT.as_secs()), "--dir"]);
        command.arg(&self.directory).args(arguments).stdout(Stdio::piped()).stderr(Stdio::piped());
        command.env("LD_PRELOAD", &self.clock_library).env("CLOCK_OFFSET_S", self.clock_offset_s.to_string());
        let mut process = command.spawn().unwrap();
        if let Some(delay) = kill_delay {
            std::thread::sleep(delay);
            process.kill().unwrap();
        }
        let output = process.wait_with_output().unwrap();
        match (output.status.code(), serde_json::from_slice::<Value>(&output.stdout)) {
            (None, _) if kill_delay.is_some() => Err(KILLED.to_owned()),
            (Some(0), Ok(value)) => Ok(value),
            (Some(1), Ok(value)) => Err(value["error"]["code"].as_str().unwrap().to_owned()),
            _ => panic!("{arguments:?} in {}: {output:?}", self.directory.display()),
        }
    }

    /// Runs a command that must succeed.
    #[track_caller]
    pub fn run_successfully(&self, arguments: &[&str]) -> Value {
        let outcome = self.run_command(arguments, None);
        outcome.unwrap_or_else(|code| panic!("{arguments:?} in {}: {code}", self.directory.display()))
    }
}

/// Replaces `destination` with a copy of the files in `source`.
pub fn copy_directory(source: &Path, destination: &Path) {
    if destination.exists() {
        std::fs::remove_dir_all(destination).unwrap();
    }
    std::fs::create_dir(destination).unwrap();
    for entry in std::fs::read_dir(source).unwrap().map(Result::unwrap) {
        std::fs::copy(entry.path(), destination.join(entry.file_name())).unwrap();
    }
}

pub fn get_text(value: &Value, field: &str) -> String {
    value[field].as_str().unwrap_or_else(|| panic!("{value} has no {field}")).to_owned()
}
