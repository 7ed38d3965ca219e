//! A buffer for stored keys, which leaves no copy of them in freed memory.

use std::io::{self, Write};
use std::ops::Deref;

use rusqlite::types::{Assign, FromSql, FromSqlResult, ToSql, ValueRef};
use zeroize::Zeroizing;

/// The first allocation of a buffer that is written to. It holds a Megolm session or a new Olm session.
const MIN_CAPACITY: usize = 2_048;

/// Bytes that are overwritten with zeros when they are dropped, or moved to a larger allocation.
#[derive(Default)]
pub struct SecretBytes(Zeroizing<Vec<u8>>);

impl Deref for SecretBytes {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Write for SecretBytes {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.len() + bytes.len();
        if length > self.0.capacity() {
            let mut buffer = Vec::with_capacity(length.next_power_of_two().max(MIN_CAPACITY));
            buffer.extend_from_slice(self);
            self.0 = Zeroizing::new(buffer);
        }
        self.0.write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl ToSql for SecretBytes {
    fn to_sql(&self, assign: Assign<'_>) -> rusqlite::Result<()> {
        self.0.to_sql(assign)
    }
}

impl FromSql for SecretBytes {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        Vec::column_result(value).map(|bytes| Self(Zeroizing::new(bytes)))
    }
}
