//! The credentials of an S3 store. Their file is read for every request, so that they can rotate without a restart.

use std::sync::Arc;

use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use parking_lot::Mutex;

use crate::config::S3Config;

pub struct FileCredentials {
    config: S3Config,
    /// The previous ones, which a running request may still use, and the latest.
    versions: Mutex<[Arc<AwsCredential>; 2]>,
}

impl FileCredentials {
    pub fn open(config: &S3Config) -> anyhow::Result<Self> {
        let credential = Arc::new(config.read_credentials()?);
        Ok(Self { config: config.clone(), versions: Mutex::new([Arc::clone(&credential), credential]) })
    }

    /// Servers repeat credentials in their errors.
    pub fn redact_text(&self, text: String) -> String {
        let versions = self.versions.lock().clone();
        let secrets = versions.iter().flat_map(|version| {
            [version.token.as_ref(), Some(&version.secret_key), Some(&version.key_id)].into_iter().flatten()
        });
        secrets.fold(text, |text, secret| text.replace(secret, "[redacted]"))
    }
}

impl std::fmt::Debug for FileCredentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.config.credentials_file.fmt(formatter)
    }
}

#[async_trait::async_trait]
impl CredentialProvider for FileCredentials {
    type Credential = AwsCredential;

    /// Keeps the latest credentials while the file is unreadable or partly written.
    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let result = self.config.read_credentials();
        let mut versions = self.versions.lock();
        match result {
            Ok(credential) if credential != *versions[1] => *versions = [Arc::clone(&versions[1]), credential.into()],
            Ok(_) => {}
            Err(error) => tracing::warn!(error = format!("{error:#}"), "the archive keeps its earlier credentials"),
        }
        Ok(Arc::clone(&versions[1]))
    }
}
