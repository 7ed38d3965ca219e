//! One row of `state` for each conversation in which a retired key's operations were accepted without a cutoff.

use ruvo_history::{ConversationId, VersionVector};

use crate::store::Store;
use crate::{Error, Result};

pub struct UnprovenDotTable<'a>(&'a Store);

impl Store {
    pub(crate) fn unproven_dots(&self) -> UnprovenDotTable<'_> {
        UnprovenDotTable(self)
    }
}

impl UnprovenDotTable<'_> {
    pub fn load(&self, id: ConversationId) -> Result<VersionVector> {
        let sql = "SELECT value FROM state WHERE name = ?";
        let bytes = self.0.query_optional(sql, [build_name(id)], |row| row.get::<_, Vec<u8>>(0))?;
        VersionVector::decode(bytes.unwrap_or_default().into())
            .map_err(|error| Error::build_corruption("unproven dots", error))
    }

    pub fn extend(&self, id: ConversationId, new_dots: &VersionVector) -> Result<()> {
        let mut dots = self.load(id)?;
        new_dots.iter().for_each(|(stream, counters)| dots.insert(stream, counters.clone()));
        self.0.execute("REPLACE INTO state (name, value) VALUES (?, ?)", (build_name(id), &dots.encode()[..])).map(drop)
    }
}

fn build_name(id: ConversationId) -> String {
    format!("unproven_dots/{id}")
}
