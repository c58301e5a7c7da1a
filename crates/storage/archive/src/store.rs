//! The object store: every read is checked against a hash, and every request has a timeout.

use std::fs::{File, Permissions};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use borsh::BorshDeserialize;
use bytes::Bytes;
use futures_util::{TryFutureExt, TryStreamExt};
use object_store::Error::{PermissionDenied, Unauthenticated};
use object_store::aws::{AmazonS3Builder, Checksum};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, GetOptions, GetResult, GetResultPayload, ObjectStore, ObjectStoreExt, RetryConfig};
use qledger_types::Hash;
use tokio::runtime::Runtime;

use crate::config::{ArchiveConfig, is_loopback};
use crate::credentials::FileCredentials;
use crate::format::{CATALOG_DIRECTORY, ObjectReference, VERSION_DIRECTORY, compute_hash};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(120);
const MAX_RETRY_COUNT: usize = 4;
/// Above the size of a pack that ends with the largest block.
const MAX_OBJECT_BYTES: u64 = 512 << 20;
const PROBE_NAME: &str = "probe";
const WRITE_CHECK_NAME: &str = "write-check";
const COLD_OBJECT_CODE: &str = "InvalidObjectState";
const MAX_FILE_THREADS: usize = 8;
const ACCESS_CHECK_TIMEOUT: Duration = Duration::from_secs(10);
const SET_GROUP_ID_BIT: u32 = 0o2000;

/// Separate from the node's runtime, so that a hung mount occupies none of its threads.
static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(1).max_blocking_threads(MAX_FILE_THREADS).thread_name("archive-io").enable_all();
    builder.build().expect("cannot start the archive's runtime")
});

/// Polls `future` on the calling thread.
pub fn wait_for_future<T>(future: impl Future<Output = T>) -> T {
    let _guard = RUNTIME.enter();
    futures_executor::block_on(tokio::task::unconstrained(future))
}

#[derive(Debug, thiserror::Error)]
pub enum ArchiveError {
    #[error("the archive is unavailable: {0}")]
    Unavailable(String),
    #[error("archive object {0} is missing or damaged")]
    Damaged(String),
}

pub type ArchiveResult<T> = Result<T, ArchiveError>;

pub fn decode_object<T: BorshDeserialize>(name: &str, bytes: &[u8]) -> ArchiveResult<T> {
    borsh::from_slice(bytes).map_err(|_| ArchiveError::Damaged(name.into()))
}

pub async fn limit_duration<T>(timeout: Duration, future: impl Future<Output = ArchiveResult<T>>) -> ArchiveResult<T> {
    let result = tokio::time::timeout(timeout, future).await;
    result.unwrap_or_else(|_| Err(ArchiveError::Unavailable(format!("no answer within {timeout:?}"))))
}

/// Returns `None` if the body is too long. `GetResult::bytes` would collect a stream of any length.
async fn read_body(response: GetResult) -> object_store::Result<Option<Bytes>> {
    let expected_length = response.range.end - response.range.start;
    if expected_length > MAX_OBJECT_BYTES {
        return Ok(None);
    }
    let GetResultPayload::Stream(mut chunks) = response.payload else { return response.bytes().await.map(Some) };
    let mut bytes = Vec::with_capacity(expected_length as usize);
    while let Some(chunk) = chunks.try_next().await? {
        if (bytes.len() + chunk.len()) as u64 > expected_length {
            return Ok(None);
        }
        bytes.extend_from_slice(&chunk);
    }
    Ok(Some(bytes.into()))
}

/// The client follows redirects, which must not lead from https to http.
fn build_client_options(endpoint: &url::Url) -> ClientOptions {
    let options = ClientOptions::new().with_allow_http(endpoint.scheme() == "http").with_timeout(REQUEST_TIMEOUT);
    if !is_loopback(endpoint) {
        return options;
    }
    // Only an explicit proxy makes the library ignore those of the environment. This one applies to no host.
    options.with_proxy_url(endpoint.as_str()).with_proxy_excludes("*,0.0.0.0/0,::/0")
}

/// If `directory` is set-group-ID, creates the ancestors of `path` with its group's access. A later `chmod` would clear
/// their inherited bit unless this user is in the group, and systemd's `RestrictSUIDSGID=` refuses it.
fn create_shared_directories(directory: &std::path::Path, path: &std::path::Path) -> std::io::Result<()> {
    let shared_mode = directory.metadata()?.permissions().mode();
    let parent = path.parent().filter(|_| shared_mode & SET_GROUP_ID_BIT != 0);
    parent.map_or(Ok(()), |parent| qledger_files::create_directories_with_umask(parent, 0o007 | !shared_mode & 0o070))
}

/// If `directory` is set-group-ID, gives its group the same access to `path` and the directories between them. The
/// node's umask excludes the group.
async fn share_with_group(directory: &std::path::Path, path: &std::path::Path) -> std::io::Result<()> {
    let shared_mode = tokio::fs::metadata(directory).await?.permissions().mode();
    for path in path.ancestors().take_while(|path| shared_mode & SET_GROUP_ID_BIT != 0 && *path != directory) {
        let metadata = tokio::fs::metadata(path).await?;
        let (mode, bits) = (metadata.permissions().mode(), shared_mode & if metadata.is_dir() { 0o070 } else { 0o040 });
        if mode & bits != bits {
            tokio::fs::set_permissions(path, Permissions::from_mode(mode | bits)).await?;
        }
    }
    Ok(())
}

/// Writes through a descriptor of `directory`. By its path, a write during an unmount would create it again under the
/// mount point. Without `/proc`, the descriptor still keeps the mount busy.
async fn write_file(directory: &std::path::Path, relative_path: &str, bytes: Vec<u8>) -> anyhow::Result<()> {
    let mut options = tokio::fs::OpenOptions::new();
    // `O_PATH` needs no read access to `directory`.
    #[cfg(target_os = "linux")]
    options.custom_flags(libc::O_PATH | libc::O_DIRECTORY);
    let handle = options.read(true).open(directory).await?;
    let handle_path = PathBuf::from(format!("/proc/self/fd/{}", handle.as_raw_fd()));
    let root = if tokio::fs::metadata(&handle_path).await.is_ok() { handle_path } else { directory.into() };
    let path = root.join(relative_path);
    let (shared_root, shared_path) = (root.clone(), path.clone());
    tokio::task::spawn_blocking(move || create_shared_directories(&shared_root, &shared_path)).await??;
    LocalFileSystem::new().with_fsync(true).put(&Path::from_absolute_path(&path)?, bytes.into()).await?;
    if let Err(error) = share_with_group(&root, &path).await {
        tracing::warn!(relative_path, %error, "cannot give the group of archive_store.directory access to an object");
    }
    Ok(())
}

/// Fails if the store denies this user or key, or lacks the bucket. Returns a warning for an outage, in which a node
/// starts. Writes one empty object to a bucket, and nothing to a directory, whose files belong to the node's user.
pub fn check_store_access(config: &ArchiveConfig, chain_id: &Hash) -> anyhow::Result<Option<String>> {
    let store = Store::open(config, chain_id)?;
    let (path, mut is_denied) = (CATALOG_DIRECTORY.into(), false);
    let listing = store.objects.list_with_delimiter(Some(&path));
    let listing =
        listing.inspect_err(|error| is_denied = matches!(error, PermissionDenied { .. } | Unauthenticated { .. }));
    let error =
        match wait_for_future(limit_duration(ACCESS_CHECK_TIMEOUT, store.send_request(CATALOG_DIRECTORY, listing))) {
            Ok(_) if config.s3.is_some() => return store.check_upload().map(|()| None),
            Ok(_) => return Ok(None),
            Err(ArchiveError::Damaged(_)) if config.s3.is_some() => {
                anyhow::bail!("archive_store.s3.bucket does not exist at that endpoint")
            }
            Err(error) => error,
        };
    let check_directory = limit_duration(ACCESS_CHECK_TIMEOUT, async { Ok(store.is_directory_denied().await) });
    anyhow::ensure!(
        !is_denied && !wait_for_future(check_directory).unwrap_or(false),
        "archive_store denies access: {error}"
    );
    Ok(Some(format!("the node cannot archive until archive_store answers: {error}")))
}

pub struct Store {
    objects: PrefixStore<Box<dyn ObjectStore>>,
    prefix: String,
    directory: Option<PathBuf>,
    credentials: Option<Arc<FileCredentials>>,
}

impl Store {
    /// Sends no request.
    pub fn open(config: &ArchiveConfig, chain_id: &Hash) -> anyhow::Result<Self> {
        config.validate_values()?;
        let prefix = format!("{chain_id}/{VERSION_DIRECTORY}");
        let Some(s3) = &config.s3 else {
            let directory = std::path::absolute(config.directory.clone().unwrap_or_default())?;
            // An object path cannot hold `..`.
            let ancestor = directory.ancestors().find(|ancestor| ancestor.ends_with(".."));
            let directory = match ancestor {
                Some(ancestor) => ancestor.canonicalize()?.join(directory.strip_prefix(ancestor)?),
                None => directory,
            };
            let backend: Box<dyn ObjectStore> = Box::new(LocalFileSystem::new());
            let objects = PrefixStore::new(backend, Path::from_absolute_path(directory.join(&prefix))?);
            return Ok(Self { objects, prefix, directory: Some(directory), credentials: None });
        };
        // With a provider set, the client consults neither the environment nor an instance metadata service.
        let credentials = Arc::new(FileCredentials::open(s3)?);
        let endpoint = url::Url::parse(&s3.endpoint)?;
        let backend = AmazonS3Builder::new()
            .with_client_options(build_client_options(&endpoint))
            .with_retry(RetryConfig { max_retries: MAX_RETRY_COUNT, ..RetryConfig::default() })
            .with_endpoint(endpoint.as_str().trim_end_matches('/'))
            .with_region(&s3.region)
            .with_bucket_name(&s3.bucket)
            .with_credentials(credentials.clone())
            // A bucket with Object Lock refuses an upload without one.
            .with_checksum_algorithm(Checksum::SHA256)
            .build()?;
        let objects = PrefixStore::new(Box::new(backend) as Box<dyn ObjectStore>, prefix.as_str());
        Ok(Self { objects, prefix, directory: None, credentials: Some(credentials) })
    }

    fn check_upload(&self) -> anyhow::Result<()> {
        let path = WRITE_CHECK_NAME.into();
        let upload = self.send_request(WRITE_CHECK_NAME, self.objects.put(&path, Bytes::new().into()));
        let result = wait_for_future(limit_duration(ACCESS_CHECK_TIMEOUT, upload));
        result.map(drop).map_err(|error| anyhow::anyhow!("archive_store allows a listing, but no upload: {error}"))
    }

    /// An absent directory is probably an unmounted one, so it is neither created nor taken for lost objects.
    async fn check_directory(&self) -> ArchiveResult<()> {
        let Some(directory) = &self.directory else { return Ok(()) };
        let result = tokio::fs::metadata(directory).await;
        result.map(drop).map_err(|error| ArchiveError::Unavailable(format!("{}: {error}", directory.display())))
    }

    async fn send_request<T>(
        &self,
        name: &str,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> ArchiveResult<T> {
        let convert_error = |error| match error {
            object_store::Error::NotFound { .. } => ArchiveError::Damaged(name.into()),
            error => {
                let text = format!("{:#}", anyhow::Error::from(error));
                let text = self.credentials.iter().fold(text, |text, credentials| credentials.redact_text(text));
                ArchiveError::Unavailable(text.replace(char::is_control, " "))
            }
        };
        let checked_request = async {
            self.check_directory().await?;
            request.await.map_err(convert_error)
        };
        limit_duration(REQUEST_TIMEOUT, checked_request).await
    }

    /// `hash` is that of `range`, or of the whole object. An object that fails twice while the store answers another
    /// request is damaged, unless it is in a storage class that needs a restore.
    pub async fn read_object(&self, name: &str, range: Option<Range<u64>>, hash: &Hash) -> ArchiveResult<Bytes> {
        let mut result = self.request_object(name, range.clone(), hash).await;
        if matches!(&result, Err(ArchiveError::Unavailable(cause)) if !cause.contains(COLD_OBJECT_CODE))
            && self.is_responding().await
        {
            result = self.request_object(name, range, hash).await;
            if let Err(ArchiveError::Unavailable(cause)) = &result {
                return Err(ArchiveError::Damaged(format!("{name} ({cause})")));
            }
        }
        result
    }

    /// Whether the store reports an object that no node writes as absent.
    async fn is_responding(&self) -> bool {
        let result = self.send_request(PROBE_NAME, self.objects.head(&PROBE_NAME.into())).await;
        !matches!(result, Err(ArchiveError::Unavailable(_)))
    }

    /// Without symbolic links. `None` for a bucket.
    pub fn resolve_directory(&self) -> ArchiveResult<Option<PathBuf>> {
        let Some(directory) = &self.directory else { return Ok(None) };
        let request = tokio::fs::canonicalize(directory)
            .map_err(|error| ArchiveError::Unavailable(format!("{}: {error}", directory.display())));
        wait_for_future(limit_duration(REQUEST_TIMEOUT, request)).map(Some)
    }

    /// Also answers for an object in a storage class that needs a restore.
    pub fn has_object(&self, name: &str) -> ArchiveResult<bool> {
        match wait_for_future(self.send_request(name, self.objects.head(&name.into()))) {
            Err(ArchiveError::Damaged(_)) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// The error of a directory's listing does not tell a denial from an outage.
    async fn is_directory_denied(&self) -> bool {
        let Some(directory) = &self.directory else { return false };
        let result = tokio::fs::read_dir(directory.join(&self.prefix).join(CATALOG_DIRECTORY)).await;
        result.is_err_and(|error| error.kind() == std::io::ErrorKind::PermissionDenied)
    }

    async fn request_object(&self, name: &str, range: Option<Range<u64>>, hash: &Hash) -> ArchiveResult<Bytes> {
        let (path, min_size) = (name.into(), range.as_ref().map(|range| range.end));
        let request = async {
            match self.objects.get_opts(&path, GetOptions::new().with_range(range)).await {
                Ok(response) => read_body(response).await,
                // The library reports a range beyond the end of a truncated object like an outage.
                Err(_) if min_size.is_some() && Some(self.objects.head(&path).await?.size) < min_size => Ok(None),
                Err(error) => Err(error),
            }
        };
        let bytes = self.send_request(name, request).await?;
        bytes.filter(|bytes| compute_hash(bytes) == *hash).ok_or_else(|| ArchiveError::Damaged(name.into()))
    }

    /// Bypasses the page cache. Returns the object.
    pub fn verify_object(&self, name: &str, hash: &Hash) -> ArchiveResult<Bytes> {
        if let Some(path) = self.directory.as_ref().map(|directory| directory.join(&self.prefix).join(name)) {
            // On a hung mount, `open` never returns.
            let evict_pages = || File::open(path).map(|file| qledger_files::evict_pages(&file, 0, MAX_OBJECT_BYTES));
            wait_for_future(limit_duration(REQUEST_TIMEOUT, async { Ok(RUNTIME.spawn_blocking(evict_pages).await) }))?
                .ok();
        }
        wait_for_future(self.read_object(name, None, hash))
    }

    /// Returns once the object is durable and has been read back.
    pub fn write_object(&self, name: &str, bytes: Vec<u8>, hash: &Hash) -> ArchiveResult<()> {
        if let Some(directory) = self.directory.clone() {
            let relative_path = format!("{}/{name}", self.prefix);
            // The task outlives a timeout, so that its descriptor is not reused during the write.
            let task = RUNTIME.spawn(async move {
                let result = write_file(&directory, &relative_path, bytes).await;
                result.map_err(|error| ArchiveError::Unavailable(format!("{}: {error:#}", directory.display())))
            });
            wait_for_future(limit_duration(REQUEST_TIMEOUT, async { task.await.expect("RUNTIME never stops") }))?;
        } else {
            match wait_for_future(self.send_request(name, self.objects.put(&name.into(), bytes.into()))) {
                Err(ArchiveError::Damaged(_)) => {
                    return Err(ArchiveError::Unavailable("the bucket does not exist".into()));
                }
                result => drop(result?),
            }
        }
        self.verify_object(name, hash).map(drop)
    }

    pub fn list_references(&self, directory: &str) -> ArchiveResult<Vec<ObjectReference>> {
        Ok(self.list_names(directory)?.iter().filter_map(|name| ObjectReference::parse_file_name(name)).collect())
    }

    /// The last components of the objects and directories in `directory`, sorted.
    pub fn list_names(&self, directory: &str) -> ArchiveResult<Vec<String>> {
        wait_for_future(self.request_names(directory))
    }

    async fn request_names(&self, directory: &str) -> ArchiveResult<Vec<String>> {
        let path = directory.into();
        let listing = self.send_request(directory, self.objects.list_with_delimiter(Some(&path))).await?;
        let paths = listing.objects.iter().map(|object| &object.location).chain(&listing.common_prefixes);
        let mut names: Vec<_> = paths.filter_map(|path| path.filename().map(String::from)).collect();
        names.sort_unstable();
        Ok(names)
    }
}

#[cfg(test)]
mod tests {
    use object_store::ClientConfigKey;

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn test_bug_1138_write_never_creates_an_absent_directory() {
        let root = tempfile::tempdir().unwrap();
        let (directory, unmounted) = (root.path().join("store"), root.path().join("unmounted"));
        std::fs::create_dir(&directory).unwrap();
        let config = ArchiveConfig { directory: Some(directory.clone()), ..ArchiveConfig::default() };
        let store = Store::open(&config, &Hash::ZERO).unwrap();
        // The delays move the rename across the steps of a write.
        for delay_us in (0..2000).step_by(4) {
            std::thread::scope(|scope| {
                scope.spawn(|| store.write_object(&format!("blocks/{delay_us}/pack"), Vec::new(), &compute_hash(&[])));
                std::thread::sleep(Duration::from_micros(delay_us));
                std::fs::rename(&directory, &unmounted).unwrap();
            });
            assert!(!directory.exists(), "the write created the directory, with delay_us = {delay_us}");
            std::fs::rename(&unmounted, &directory).unwrap();
        }
        store.write_object("blocks/pack", Vec::new(), &compute_hash(&[])).unwrap();
    }

    #[test]
    fn client_of_an_https_endpoint_does_not_allow_http() {
        for (endpoint, expected) in [("https://localhost", "false"), ("http://localhost", "true")] {
            let options = build_client_options(&endpoint.parse().unwrap());
            assert_eq!(options.get_config_value(&ClientConfigKey::AllowHttp).unwrap(), expected, "{endpoint}");
        }
    }
}
