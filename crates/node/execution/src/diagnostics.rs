//! Copies an executor's standard error to the log. With an inherited descriptor, the executor could truncate the log,
//! fill its disk, forge the node's lines or read its terminal.

use std::io::{BufRead, BufReader, Read, Write};
use std::time::{Duration, Instant};

/// A longer line is split.
const MAX_LINE_BYTES: u64 = 2048;
const MAX_BYTES_PER_INTERVAL: usize = 64 << 10;
const INTERVAL: Duration = Duration::from_secs(60);

pub(crate) fn forward_diagnostics(process_id: u32, diagnostics: impl Read, mut log: impl Write) {
    let (mut reader, mut line) = (BufReader::new(diagnostics), Vec::new());
    let (mut interval_start, mut written_bytes) = (Instant::now(), 0);
    while let Ok(1..) = reader.by_ref().take(MAX_LINE_BYTES).read_until(b'\n', &mut line) {
        if interval_start.elapsed() >= INTERVAL {
            (interval_start, written_bytes) = (Instant::now(), 0);
        }
        if written_bytes < MAX_BYTES_PER_INTERVAL {
            let is_control = |character: char| character.is_control() && character != '\t';
            let text = String::from_utf8_lossy(line.trim_ascii_end()).replace(is_control, "?");
            let mut text = format!("executor process {process_id}: {text}\n");
            written_bytes += text.len();
            if written_bytes >= MAX_BYTES_PER_INTERVAL {
                text += &format!(
                    "executor process {process_id} wrote too much: dropping its output for up to {INTERVAL:?}\n"
                );
            }
            // A failed write to the log must not stop the executor.
            let _ = log.write_all(text.as_bytes());
        }
        line.clear();
    }
}
