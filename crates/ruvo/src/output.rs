//! Results, failures and exit codes, in the same form for every command.

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

use serde::Serialize;

/// The exit code for wrong usage.
pub const USAGE_EXIT_CODE: u8 = 2;
/// The exit code for a timeout.
pub const TIMEOUT_EXIT_CODE: u8 = 3;

/// Prints a command's result as JSON or as text.
#[derive(Clone, Copy)]
pub struct Output {
    pub json: bool,
}

/// A failed command. `?` converts any error to one with the code `failure`.
pub struct Failure {
    /// A stable identifier in snake case. `usage`, `timeout` and `rate_limited` select their exit codes.
    pub code: String,
    pub error: anyhow::Error,
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self { code: "failure".to_owned(), error: error.into() }
    }
}

impl Output {
    /// Prints `value` with `--json`, and otherwise the text that `format_text` returns.
    pub fn print_result(self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> Result<(), Failure> {
        match self.write_result(value, format_text) {
            // The reader, such as `head`, needs no more output.
            Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
            result => Ok(result?),
        }
    }

    /// Like [`Self::print_result`], but a closed pipe is an error, for a result that must not be lost.
    pub fn write_result(self, value: &impl Serialize, format_text: impl FnOnce() -> String) -> std::io::Result<()> {
        let text = if self.json { serde_json::to_string(value)? } else { format_text() };
        writeln!(std::io::stdout(), "{}", text.trim_end())
    }

    /// Prints the failure's cause and returns its exit code.
    pub fn report_failure(self, failure: &Failure) -> ExitCode {
        let message = format!("{:#}", failure.error);
        eprintln!("error: {message}");
        self.print_error_value(&failure.code, &message);
        match failure.code.as_str() {
            "usage" => USAGE_EXIT_CODE.into(),
            "timeout" | "rate_limited" => TIMEOUT_EXIT_CODE.into(),
            _ => ExitCode::FAILURE,
        }
    }

    fn print_error_value(self, code: &str, message: &str) {
        if self.json {
            // Standard output may be closed, and standard error already has the cause.
            let _ = writeln!(std::io::stdout(), "{}", serde_json::json!({"error": {"code": code, "message": message}}));
        }
    }
}

/// Prints an error of the argument parser, or the help or version that it stands for, and returns the exit code.
pub fn report_usage_error(error: &clap::Error) -> ExitCode {
    let _ = error.print();
    if !error.use_stderr() {
        return ExitCode::SUCCESS;
    }
    let output = Output { json: std::env::args_os().any(|argument| argument == "--json") };
    let message = error.render().to_string();
    output.print_error_value("usage", message.trim_start_matches("error: ").trim_end());
    USAGE_EXIT_CODE.into()
}
