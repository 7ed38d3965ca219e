//! Reads messages and secrets from standard input, files and the environment.

use std::fs::File;
use std::io::{BufRead, Read};
use std::path::Path;

use anyhow::{Context, anyhow};
use ruvo_client::{MAX_CONTENT_BYTES, StoreKey};

use crate::output::Failure;

/// The argument that stands for standard input.
pub const STANDARD_INPUT: &str = "-";
const KEY_VARIABLE: &str = "RUVO_STORE_KEY";
const MAX_KEY_FILE_BYTES: u64 = 4_096;
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// A longest text with a byte order mark and CRLF.
const MAX_LINE_BYTES: usize = MAX_CONTENT_BYTES + BYTE_ORDER_MARK.len() + 2;

/// Returns `argument`, or the first non-blank line of standard input if it stands for that.
pub fn read_argument(argument: String) -> Result<String, Failure> {
    if argument != STANDARD_INPUT {
        return Ok(argument);
    }
    Ok(read_lines(std::io::stdin().lock())?.into_iter().next().context("standard input is empty")?)
}

/// Returns `argument`, or the only non-blank line of standard input if it stands for that.
pub fn read_single_text(argument: String) -> Result<String, Failure> {
    if argument != STANDARD_INPUT {
        return Ok(argument);
    }
    let [text] = <[String; 1]>::try_from(read_lines(std::io::stdin().lock())?)
        .map_err(|lines| anyhow!("standard input has {} non-blank lines; expected 1", lines.len()))?;
    Ok(text)
}

/// Returns the key in the file at `path`, or else in the environment. An empty value is an error, not the lack of a key.
pub fn read_store_key(path: Option<&Path>) -> Result<Option<StoreKey>, Failure> {
    let (source, bytes) = match (path, std::env::var_os(KEY_VARIABLE)) {
        (Some(path), _) => {
            let mut bytes = Vec::new();
            let result = File::open(path).and_then(|file| file.take(MAX_KEY_FILE_BYTES).read_to_end(&mut bytes));
            result.with_context(|| format!("cannot read {}", path.display()))?;
            (path.display().to_string(), bytes)
        }
        (None, Some(value)) => (KEY_VARIABLE.to_owned(), value.into_encoded_bytes()),
        (None, None) => return Ok(None),
    };
    String::from_utf8_lossy(&bytes).parse().map(Some).map_err(|error: ruvo_client::Error| Failure {
        code: error.code().to_owned(),
        error: anyhow!(error).context(format!("{source} is invalid")),
    })
}

/// Returns the non-blank lines. It fails at the first that is too long, without reading the rest of it.
pub fn read_lines(mut input: impl BufRead) -> Result<Vec<String>, Failure> {
    let (mut lines, mut buffer) = (Vec::new(), Vec::new());
    for line_number in 1u64.. {
        buffer.clear();
        if input
            .by_ref()
            .take(MAX_LINE_BYTES as u64)
            .read_until(b'\n', &mut buffer)
            .context("cannot read standard input")?
            == 0
        {
            break;
        }
        let line = buffer.strip_prefix(BYTE_ORDER_MARK).filter(|_| line_number == 1).unwrap_or(&buffer);
        let line = line.strip_suffix(b"\n").unwrap_or(line);
        let line = line.strip_suffix(b"\r").unwrap_or(line);
        if line.contains(&b'\r') {
            let error =
                anyhow!("line {line_number} of standard input has a carriage return; end lines with LF or CRLF");
            return Err(error.into());
        }
        if line.len() > MAX_CONTENT_BYTES {
            let error = anyhow!("line {line_number} of standard input is above the limit of {MAX_CONTENT_BYTES} bytes");
            return Err(Failure { code: "limit_exceeded".to_owned(), error });
        }
        let text =
            str::from_utf8(line).with_context(|| format!("line {line_number} of standard input is not UTF-8"))?;
        if !text.trim().is_empty() {
            lines.push(text.to_owned());
        }
    }
    Ok(lines)
}
