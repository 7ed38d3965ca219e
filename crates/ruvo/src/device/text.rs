//! Text for a terminal.

use std::fmt::{self, Write as _};
use std::io::Write as _;

use serde_json::Value;
use tabwriter::TabWriter;

/// Shows a user's text in any script, with escapes for what could control the terminal, start another line or reorder
/// the text around it.
pub struct Escaped<'a>(pub &'a str);

/// Shows a user's text in quotes, so that it cannot pass for a label that follows it.
pub struct Quoted<'a>(pub &'a str);

impl fmt::Display for Escaped<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| {
            let changes_layout = matches!(character, '\u{2028}'..='\u{202e}' | '\u{2066}'..='\u{2069}');
            if character.is_control() || changes_layout || matches!(character, '"' | '\\') {
                write!(formatter, "{}", character.escape_default())
            } else {
                formatter.write_char(character)
            }
        })
    }
}

impl fmt::Display for Quoted<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "\"{}\"", Escaped(self.0))
    }
}

/// Returns at most `max_length` characters of `text`, and an ellipsis if it has more.
pub fn shorten_text(text: &str, max_length: usize) -> String {
    text.char_indices().nth(max_length).map_or_else(|| text.to_owned(), |(index, _)| format!("{}…", &text[..index]))
}

/// Formats an object as `name: value` lines, with each element of an array on a line of its own.
pub fn format_fields(object: &Value) -> String {
    let format_field = |(name, value): (&String, &Value)| match value {
        Value::Array(values) => {
            values.iter().fold(format!("{name}:\n"), |text, value| text + "  " + &format_value(value) + "\n")
        }
        value => format!("{name}: {}\n", format_value(value)),
    };
    object.as_object().into_iter().flatten().map(format_field).collect()
}

/// Aligns tab-separated `rows` under `header`.
pub fn format_table(header: &str, rows: impl Iterator<Item = String>) -> String {
    let mut table = TabWriter::new(Vec::new());
    for row in std::iter::once(header.to_owned()).chain(rows) {
        writeln!(table, "{row}").expect("writing to memory succeeds");
    }
    String::from_utf8_lossy(&table.into_inner().expect("writing to memory succeeds")).into_owned()
}

fn format_value(value: &Value) -> String {
    value.as_str().map_or_else(|| value.to_string(), |text| Escaped(text).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quoted_text_keeps_every_script_and_no_control_character() {
        for text in ["नमस्ते", "สวัสดี", "می\u{200c}خواهم", "👩\u{200d}💻", "it's"] {
            assert_eq!(Quoted(text).to_string(), format!("\"{text}\""));
        }
        let quoted = Quoted("\x1b[2J\r\n\t\u{9b}\u{202e}\" (edited)").to_string();
        assert_eq!(quoted, r#""\u{1b}[2J\r\n\t\u{9b}\u{202e}\" (edited)""#);
    }
}
