//! The expansion of a cut into batches (U14, steps 3 and 4), and into an executor's input (X18).

use sha2::{Digest, Sha256};

use super::header::Parent;
use crate::codec::{Codec, Reader, format_hex};
use crate::crypto::{Hash, Key, hash_parts, hash_value, tag};
use crate::error::Result;
use crate::formats::*;
use crate::parallel::find_failure_during;

pub const ROW_BYTES: usize = 176;
const BODY_BYTES: usize = 112;
/// The signature of each row of a bulk but the last.
const BULK_MARKER: [u8; ROW_BYTES - BODY_BYTES] = [0xFF; _];
const MAX_BATCH_ROWS: usize = 4096;
/// Hashing fewer rows takes less time than starting a thread.
const MIN_ROWS_PER_THREAD: usize = 1024;
/// The input digest is sequential and takes 40% of the work, so more threads gain nothing.
const MAX_HASH_THREADS: usize = 3;

/// A batch whose rows stay in the frame.
pub struct Batch<'a> {
    header: BatchHeader,
    rows: &'a [[u8; ROW_BYTES]],
}

pub fn read_batches<'a>(reader: &mut Reader<'a>) -> Result<Vec<Batch<'a>>> {
    let batch_count: u32 = reader.read()?;
    let read_batch = |_| {
        let header: BatchHeader = reader.read()?;
        let bytes = reader.read_bytes((header.transaction_count as usize).saturating_mul(ROW_BYTES))?;
        Ok(Batch { header, rows: bytes.as_chunks().0 })
    };
    (0..batch_count).map(read_batch).collect()
}

/// Verifies that `batches` are exactly those of the block. Returns its input digest, from rule version 4 on.
pub fn verify_batches(parent: &Parent, block: &Block, batches: &[Batch], thread_count: usize) -> Result<Option<Hash>> {
    let row_count: usize = batches.iter().map(|batch| batch.rows.len()).sum();
    let limit = parent.compute_block_limit(&block.body);
    ensure!(row_count as u64 <= limit, "C6: the batches hold {row_count} transactions, above the block limit {limit}");
    if let Some(count) = block.body.transaction_count {
        ensure!(
            count as usize == row_count,
            "C6: the batches hold {row_count} transactions, and the body states {count}"
        );
    }
    verify_lane_links(&parent.progress.lane_tips, &block.body.cut, batches)?;

    let compute_digest =
        || encode_settings(parent, block, row_count as u32).map(|settings| hash_input(&settings, batches));
    let thread_count = thread_count.min(MAX_HASH_THREADS).min(row_count / MIN_ROWS_PER_THREAD);
    let is_valid = |batch: &Batch| verify_rows(batch).is_ok();
    let (input_digest, failure) = find_failure_during(thread_count, batches, is_valid, compute_digest);
    failure.and_then(|index| batches.get(index)).map_or(Ok(()), verify_rows)?;
    Ok(input_digest)
}

/// Verifies the payload hash, and then the keys of each bulk while the rows are still in the CPU cache.
fn verify_rows(Batch { header, rows }: &Batch) -> Result<()> {
    let BatchHeader { lane, sequence, payload_hash, .. } = header;
    ensure!(
        hash_parts(&[&[tag::BATCH_PAYLOAD], rows.as_flattened()]) == *payload_hash,
        "U14: the rows of batch {sequence} of lane {lane} have another hash"
    );
    for (index, row) in rows.iter().enumerate().filter(|(_, row)| row.ends_with(&BULK_MARKER)) {
        let next_row = (rows.get(index + 1))
            .ok_or_else(|| error!("U14: batch {sequence} of lane {lane} ends inside a bulk, at row {index}"))?;
        ensure!(
            get_key(row) == get_key(next_row),
            "U14: row {index} of batch {sequence} of lane {lane} has key {}, and the next row of its bulk has key {}",
            format_hex(&get_key(row)),
            format_hex(&get_key(next_row))
        );
    }
    Ok(())
}

fn get_key(row: &[u8; ROW_BYTES]) -> Key {
    let mut key = Key::default();
    key.copy_from_slice(&row[48..80]);
    key
}

fn verify_lane_links(lane_tips: &[LaneTip], cut: &[(u16, LaneTip)], batches: &[Batch]) -> Result<()> {
    let mut remaining = batches.iter();
    for &(lane, cut_tip) in cut {
        let mut tip = *lane_tips.get(usize::from(lane)).ok_or_else(|| error!("lane {lane} has no tip"))?;
        while tip.sequence < cut_tip.sequence {
            let sequence = tip.sequence + 1;
            let Batch { header, rows } =
                remaining.next().ok_or_else(|| error!("U14: batch {sequence} of lane {lane} is missing"))?;
            ensure!(
                (header.lane, header.sequence, header.parent) == (lane, sequence, tip.hash),
                "U14: batch {} of lane {} is not the child of batch {} of lane {lane}",
                header.sequence,
                header.lane,
                tip.sequence
            );
            ensure!(
                (1..=MAX_BATCH_ROWS).contains(&rows.len()),
                "U14: batch {sequence} of lane {lane} has {} rows",
                rows.len()
            );
            tip = LaneTip { sequence, hash: hash_value(tag::BATCH_HEADER, header) };
        }
        ensure!(tip == cut_tip, "U14: the batches of lane {lane} do not lead to the cut's tip");
    }
    ensure!(remaining.len() == 0, "U14: {} batches are outside the cut", remaining.len());
    Ok(())
}

/// Encodes the payload of an execute request of type 11 up to its bodies, without `with_outputs`.
fn encode_settings(parent: &Parent, Block { header, body }: &Block, body_count: u32) -> Option<Vec<u8>> {
    let membership = &parent.membership.membership;
    let rules = membership.rules.as_ref().filter(|rules| rules.settings.version >= 4)?;
    let (lifetime_ms, max_floor_step_ms) = if matches!(body.operations.first(), Some(Operation::Restart(_))) {
        // F13.
        ((header.time_ms % 1000) as u32, u32::MAX)
    } else {
        let max_elapsed_ms = (4 * u64::from(membership.parameters.block_interval_ms)).max(1000);
        let elapsed_ms = header.time_ms.saturating_sub(parent.time_ms).min(max_elapsed_ms);
        (rules.settings.max_lifetime_ms, u32::try_from(5 * elapsed_ms / 4).unwrap_or(u32::MAX))
    };

    let mut output = (header.height, header.time_ms).to_bytes();
    [body_count, lifetime_ms, max_floor_step_ms].iter().for_each(|word| word.write_to(&mut output));
    rules.settings.window_limit.write_to(&mut output);
    let (issuer_count, member_count) = (rules.list_issuers().count() as u32, rules.members.len() as u32);
    let issuers = rules.list_issuers().map(|issuer| issuer.unwrap_or(NO_ACCOUNT));
    let members = rules.members.iter().flat_map(|member| [member.account.unwrap_or(NO_ACCOUNT), member.account_quota]);
    let counts = [rules.settings.hold_quota, rules.is_perimeter_closed.into(), issuer_count, member_count];
    counts.into_iter().chain(issuers).chain(members).for_each(|word| word.write_to(&mut output));
    Some(output)
}

fn hash_input(settings: &[u8], batches: &[Batch]) -> Hash {
    let mut hasher = Sha256::new_with_prefix(b"qledger-input");
    hasher.update(settings);
    // One update per body would copy most bytes into the hasher's block buffer, and compress one block at a time.
    let mut bodies = [[0; BODY_BYTES]; 64];
    for rows in batches.iter().flat_map(|batch| batch.rows.chunks(64)) {
        for (body, row) in bodies.iter_mut().zip(rows) {
            body.copy_from_slice(row.split_at(BODY_BYTES).0);
        }
        hasher.update(bodies.split_at(rows.len()).0.as_flattened());
    }
    hasher.finalize().into()
}
