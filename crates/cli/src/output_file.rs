//! The only way in which a command writes to a path that its user names.
//!
//! The check is on the existing content, not on the path. It therefore also protects a file behind a link, and a key,
//! journal or genesis that the command line does not mention.

use std::fs::{self, File, Permissions};
use std::io::{BufRead, BufReader, BufWriter, ErrorKind, Read, Write};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::NamedTempFile;

use crate::output::{ExitStatusContext, OUTPUT_FAILURE_STATUS, USAGE_ERROR_STATUS};
use crate::signals::has_received_signal;

/// An interrupted command still writes its results to a FIFO that opens within this time.
const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A checked destination. Prepare it before anything is sent.
pub struct OutputFile {
    path: PathBuf,
    is_replaceable: Box<dyn Fn(File) -> bool + Send + Sync>,
    is_secret: bool,
}

enum Destination {
    /// A pipe or a character device, which has no content to lose.
    Stream,
    Regular {
        temporary_file: NamedTempFile,
        resolved_path: PathBuf,
    },
}

/// Ignores a UTF-8 byte order mark and a carriage return, which a spreadsheet adds when it saves the file.
pub fn has_csv_header(file: File, header: &str) -> bool {
    let max_length = format!("\u{feff}{header}\r\n").len() as u64;
    let first_line = BufReader::new(file.take(max_length)).lines().next().and_then(Result::ok);
    first_line.is_some_and(|line| line.strip_prefix('\u{feff}').unwrap_or(&line) == header)
}

impl OutputFile {
    /// Accepts only a missing or empty file.
    pub fn prepare_new(path: &Path) -> Result<Self> {
        Self::prepare(path, |_| false)
    }

    /// Also accepts a file that parses as `T` and satisfies `is_replaceable`.
    pub fn prepare_json<T: DeserializeOwned>(
        path: &Path,
        is_replaceable: impl Fn(T) -> bool + Send + Sync + 'static,
    ) -> Result<Self> {
        Self::prepare(path, move |file| serde_json::from_reader(BufReader::new(file)).is_ok_and(&is_replaceable))
    }

    /// Also accepts a file whose first line is `header`.
    pub fn prepare_csv(path: &Path, header: &str) -> Result<Self> {
        let header = header.to_owned();
        Self::prepare(path, move |file| has_csv_header(file, &header))
    }

    fn prepare(path: &Path, is_replaceable: impl Fn(File) -> bool + Send + Sync + 'static) -> Result<Self> {
        let output = Self { path: path.into(), is_replaceable: Box::new(is_replaceable), is_secret: false };
        (output.open_destination())
            .with_exit_status(USAGE_ERROR_STATUS, format!("cannot use {} as an output file", path.display()))?;
        Ok(output)
    }

    /// The file gets mode 0600, also if it replaces one with another mode.
    pub fn restrict_to_owner(self) -> Self {
        Self { is_secret: true, ..self }
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    pub fn write_json(&self, value: &impl Serialize) -> Result<()> {
        self.write_content(|writer| {
            serde_json::to_writer_pretty(&mut *writer, value)?;
            Ok(writeln!(writer)?)
        })
    }

    /// Replaces the file atomically and durably. Repeats the check, because the file may have changed meanwhile.
    pub fn write_content(&self, serialize: impl FnOnce(&mut dyn Write) -> Result<()>) -> Result<()> {
        let write_buffered = |file: &File| {
            let mut writer = BufWriter::new(file);
            serialize(&mut writer)?;
            anyhow::Ok(writer.flush()?)
        };
        let result = self.open_destination().and_then(|destination| match destination {
            Destination::Stream => write_buffered(&self.open_stream()?),
            Destination::Regular { temporary_file, resolved_path } => {
                write_buffered(temporary_file.as_file())?;
                temporary_file.as_file().sync_all()?;
                temporary_file.persist(&resolved_path)?;
                Ok(qledger_files::sync_parent(&resolved_path)?)
            }
        });
        result.with_exit_status(OUTPUT_FAILURE_STATUS, format!("cannot write {}", self.path.display()))
    }

    /// Opening a FIFO blocks until it has a reader, and the command's signal handlers would not end that call.
    fn open_stream(&self) -> Result<File> {
        let (path, (sender, receiver)) = (self.path.clone(), mpsc::channel());
        std::thread::Builder::new().spawn(move || sender.send(File::options().write(true).open(path)))?;
        loop {
            match receiver.recv_timeout(SIGNAL_CHECK_INTERVAL) {
                Err(mpsc::RecvTimeoutError::Timeout) => {
                    ensure!(!has_received_signal(), "interrupted by a signal while the pipe had no reader");
                }
                result => return Ok(result??),
            }
        }
    }

    fn open_destination(&self) -> Result<Destination> {
        let (resolved_path, permissions) = match fs::metadata(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                ensure!(!self.path.is_symlink(), "it is a symbolic link to a missing file");
                ensure!(!self.path.to_string_lossy().ends_with('/'), "it names a directory");
                (std::path::absolute(&self.path)?, Permissions::from_mode(0o666))
            }
            Err(error) => return Err(error.into()),
            Ok(metadata) if metadata.file_type().is_fifo() || metadata.file_type().is_char_device() => {
                return Ok(Destination::Stream);
            }
            Ok(metadata) => {
                ensure!(metadata.is_file(), "it is not a regular file");
                ensure!(
                    metadata.len() == 0 || (self.is_replaceable)(File::open(&self.path)?),
                    "it holds data that this command cannot reproduce. Name another path, or move the file"
                );
                ensure!(!metadata.permissions().readonly(), "it is read-only");
                (self.path.canonicalize()?, metadata.permissions())
            }
        };
        let directory = resolved_path.parent().context("it has no parent directory")?;
        ensure!(directory.is_dir(), "directory {} does not exist", directory.display());
        let permissions = if self.is_secret { Permissions::from_mode(0o600) } else { permissions };
        let temporary_file = tempfile::Builder::new().permissions(permissions).tempfile_in(directory)?;
        Ok(Destination::Regular { temporary_file, resolved_path })
    }
}
