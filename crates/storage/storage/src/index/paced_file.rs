//! Spreads the CPU time and the writeback of an index merge over time.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::time::{Duration, Instant};

use qledger_files::throttle_writeback;

use super::run::MIN_DURABLE_HEIGHTS;

/// The most data of a merge that another file's sync can have to wait for. Left to the kernel, that would be a whole run.
const WRITE_BUFFER_BYTES: usize = 256 << 10;
/// After each buffer, the writer of a durable run sleeps twice as long as the buffer took, but at most this long, so
/// that it keeps up on a busy machine.
const MAX_DELAY: Duration = Duration::from_millis(5);

pub struct PacedFile<'a> {
    file: &'a File,
    height_count: u64,
    resumed_at: Instant,
}

impl<'a> PacedFile<'a> {
    /// `height_count` is the span of the run that `file` belongs to.
    pub fn build_writer(file: &'a File, height_count: u64) -> BufWriter<Self> {
        let paced = Self { file, height_count, resumed_at: Instant::now() };
        BufWriter::with_capacity(WRITE_BUFFER_BYTES, paced)
    }
}

impl Write for PacedFile<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let length = self.file.write(bytes)?;
        // A run of one height is usually merged and deleted before the kernel writes it.
        if self.height_count > 1 && length >= WRITE_BUFFER_BYTES / 2 {
            throttle_writeback(self.file)?;
        }
        if self.height_count >= MIN_DURABLE_HEIGHTS {
            std::thread::sleep(MAX_DELAY.min(2 * self.resumed_at.elapsed()));
            self.resumed_at = Instant::now();
        }
        Ok(length)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
