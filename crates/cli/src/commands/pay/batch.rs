//! What a batch's id, date and row ids determine (O9, O13). No I/O.

use anyhow::{Result, ensure};
use qledger_types::{AccountId, Hash, HashTag, RecordDigest, Reference};

const MAX_ID_BYTES: usize = 256;
const DAY_MS: u64 = 86_400_000;
/// Well below the 400 days for which a record stays (V34).
pub const MAX_BATCH_AGE_DAYS: u64 = 365;

/// Text that looks the same must not name two payments, so ids are ASCII.
pub fn parse_id(text: &str) -> Result<String> {
    let id = text.trim();
    ensure!((1..=MAX_ID_BYTES).contains(&id.len()), "expected 1 to {MAX_ID_BYTES} characters");
    ensure!(
        id.bytes().all(|byte| byte.is_ascii_graphic() || byte == b' '),
        "\"{}\" has a character that is not printable ASCII",
        id.escape_default()
    );
    Ok(id.into())
}

pub struct Batch {
    /// In lower case.
    id: String,
    /// Days since 1970, in UTC.
    day: u16,
    digest: RecordDigest,
}

impl Batch {
    /// `rows` has each row's id and sender.
    pub fn new<'a>(id: &str, created_ms: u64, rows: impl Iterator<Item = (&'a str, AccountId)>) -> Result<Self> {
        let mut rows: Vec<_> = rows.map(|(id, from)| (id.to_ascii_lowercase(), from)).collect();
        rows.sort_unstable();
        let (day, mut digest) = (u16::try_from(created_ms / DAY_MS)?, [0; 10]);
        digest[..2].copy_from_slice(&day.to_le_bytes());
        digest[2..].copy_from_slice(&Hash::from_value(HashTag::BatchRows, &rows).0[..8]);
        Ok(Self { id: id.to_ascii_lowercase(), day, digest: RecordDigest(digest) })
    }

    pub fn derive_row_reference(&self, row_id: &str, attempt: u32) -> Reference {
        Hash::from_value(HashTag::RowOrder, &(&self.id, row_id.to_ascii_lowercase(), attempt)).into()
    }

    pub fn derive_record_id(&self, attempt: u32) -> Reference {
        Hash::from_value(HashTag::BatchRecord, &(&self.id, attempt)).into()
    }

    pub fn get_digest(&self) -> RecordDigest {
        self.digest
    }

    /// For every body that stores a record or proves its absence.
    pub fn get_deadline_ms(&self) -> u64 {
        (u64::from(self.day) + MAX_BATCH_AGE_DAYS) * DAY_MS
    }

    /// Fails unless a record with `digest` is this batch's.
    pub fn check_digest(&self, from: AccountId, digest: RecordDigest) -> Result<()> {
        let (id, day) = (&self.id, u16::from_le_bytes([digest.0[0], digest.0[1]]));
        ensure!(
            day == self.day,
            "account {from} has used batch id {id:?} for a batch that was created on {}, but --created-at is on {} \
             (UTC). To continue that batch, give its time. Only a different batch gets a new id",
            format_day(day),
            format_day(self.day)
        );
        ensure!(
            digest == self.digest,
            "account {from} has used batch id {id:?} for a file with other row ids or senders. A correction may change \
             only `to` and `amount`. Restore the rows, and pay only the added ones in a new batch"
        );
        Ok(())
    }
}

fn format_day(day: u16) -> String {
    let time = jiff::Timestamp::from_second(i64::from(day) * 86_400).expect("a u16 of days is a valid time");
    time.strftime("%F").to_string()
}

#[cfg(test)]
mod tests {
    use super::*;

    const CREATED_MS: u64 = 1_800_000_000_000;

    /// Another derivation would pay every earlier batch again. The values were computed from O9 with hashlib.
    #[test]
    fn references_and_digest_match_the_specification() {
        for (id, rows) in [("2027-01a", [("a", 1), ("b", 2)]), ("2027-01A", [("B", 2), ("a", 1)])] {
            let batch = Batch::new(id, CREATED_MS, rows.into_iter()).unwrap();
            assert_eq!(batch.derive_row_reference("B", 5).to_string(), "06b558fefd3f9474c0d859ea56474676");
            assert_eq!(batch.derive_record_id(5).to_string(), "cd752b1965cfd01793d28a3afd5234e0");
            assert_eq!(batch.get_digest().0, [97, 81, 183, 25, 0, 161, 175, 122, 179, 211]);
        }
    }

    #[test]
    fn another_date_row_or_sender_is_refused_with_its_cause() {
        let build_batch = |created_ms, row| Batch::new("b", created_ms, [row].into_iter()).unwrap();
        let digest = build_batch(CREATED_MS, ("a", 1)).get_digest();
        let get_error = |batch: Batch| batch.check_digest(1, digest).unwrap_err().to_string();
        build_batch(CREATED_MS + 1000, ("A", 1)).check_digest(1, digest).unwrap();
        assert!(get_error(build_batch(CREATED_MS + DAY_MS, ("a", 1))).contains("created on 2027-01-15"));
        assert!(get_error(build_batch(CREATED_MS, ("b", 1))).contains("other row ids or senders"));
        assert!(get_error(build_batch(CREATED_MS, ("a", 2))).contains("other row ids or senders"));
    }

    #[test]
    fn id_with_an_invisible_or_similar_character_is_refused() {
        assert_eq!(parse_id(" Pay 01\n").unwrap(), "Pay 01");
        for id in ["", "\u{feff}a", "a\u{2013}1", "a\u{a0}1", "\u{430}", "a\tb"] {
            assert!(parse_id(id).is_err(), "{id:?}");
        }
    }
}
