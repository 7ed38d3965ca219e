//! Files in the data directory beside the WAL and the store, which this crate never reads or deletes.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;

use crate::error::StorageError;
use crate::file_system::{Directory, File};

struct FileWriter {
    file: Arc<dyn File>,
    offset: u64,
}

impl Write for FileWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.file.write_at(self.offset, bytes).map_err(io::Error::other)?;
        self.offset += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Durably creates `name` with the output of `write`. After an error, it leaves no incomplete file.
pub(crate) fn write_file<E: From<StorageError> + From<io::Error>>(
    directory: &dyn Directory,
    name: &str,
    write: impl FnOnce(&mut dyn Write) -> Result<(), E>,
) -> Result<(), E> {
    let temporary_name = format!("{name}.incomplete");
    let file = directory.create_file(&temporary_name)?;
    let write_and_rename = || {
        let mut writer = BufWriter::new(FileWriter { file: Arc::clone(&file), offset: 0 });
        write(&mut writer)?;
        writer.flush()?;
        file.sync()?;
        directory.rename_file(&temporary_name, name)?;
        Ok(directory.sync()?)
    };
    write_and_rename().inspect_err(|_| _ = directory.remove_file(&temporary_name))
}
