//! Creates a cluster for another version of the program, which may not accept this version's files.

use std::io;
use std::path::Path;
use std::process::Command;

use toml::{Table, Value};

use crate::error::{IoContext, Result};
use crate::files::format_toml;
use crate::provisioning::ClusterSpec;

/// Runs `program admin init`. It gets only the settings that differ from the defaults, since it may not know the others.
pub(crate) fn provision_with_program(program: &Path, directory: &Path, spec: &ClusterSpec) -> Result<()> {
    let [mut settings, defaults] =
        [spec, &ClusterSpec::default()].map(|spec| Table::try_from(spec).expect("a spec has a TOML representation"));
    remove_defaults(&mut settings, &defaults);
    let run_program = || {
        let spec_file = tempfile::NamedTempFile::new()?;
        std::fs::write(&spec_file, format_toml(&settings))?;
        let mut command = Command::new(program);
        let output =
            command.args(["admin", "init", "--spec"]).arg(spec_file.path()).arg("--dir").arg(directory).output()?;
        match output.status.success() {
            true => Ok(()),
            false => {
                Err(io::Error::other(format!("admin init: {}", String::from_utf8_lossy(&output.stderr).trim_end())))
            }
        }
    };
    run_program().context("run", program)
}

fn remove_defaults(settings: &mut Table, defaults: &Table) {
    settings.retain(|key, value| defaults.get(key) != Some(value));
    for (key, value) in settings {
        if let (Value::Table(table), Some(Value::Table(default_table))) = (value, defaults.get(key)) {
            remove_defaults(table, default_table);
        }
    }
}
