//! Logs in without ever locking the token.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use cryptoki::error::{Error, RvError};
use cryptoki::types::AuthPin;

/// A failure that needs an operator. A supervisor must not retry it, because a token counts failed logins.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum PinError {
    #[error("the PKCS#11 token refused the PIN in `pin-source`")]
    Refused,
    #[error(
        "one more wrong PIN would lock the PKCS#11 token, so the PIN in `pin-source` was not tried; log in once with \
         the token's own tool to reset its counter"
    )]
    FinalAttempt,
}

pub(crate) struct PinSource {
    path: PathBuf,
    refused_pin: Option<String>,
}

impl PinSource {
    pub fn new(path: PathBuf) -> Self {
        Self { path, refused_pin: None }
    }

    /// Reads the file at each login, so that a changed PIN needs no restart.
    pub fn submit_pin(
        &mut self,
        is_final_attempt: bool,
        call_login: impl FnOnce(&AuthPin) -> Result<(), Error>,
    ) -> Result<()> {
        let text = std::fs::read_to_string(&self.path)
            .with_context(|| format!("cannot read pin-source {}", self.path.display()))?;
        let pin = text.trim_end_matches(['\r', '\n']);
        ensure!(self.refused_pin.as_deref() != Some(pin), PinError::Refused);
        ensure!(!is_final_attempt, PinError::FinalAttempt);
        match call_login(&AuthPin::new(pin.into())) {
            Ok(()) | Err(Error::Pkcs11(RvError::UserAlreadyLoggedIn, _)) => {
                self.refused_pin = None;
                Ok(())
            }
            Err(Error::Pkcs11(RvError::PinIncorrect | RvError::PinInvalid | RvError::PinLenRange, _)) => {
                self.refused_pin = Some(pin.into());
                Err(PinError::Refused.into())
            }
            Err(error) => Err(error).context("cannot log in to the PKCS#11 token"),
        }
    }
}

#[cfg(test)]
mod tests {
    use cryptoki::context::Function;

    use super::*;

    #[test]
    fn refused_pin_and_final_attempt_never_reach_the_token() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let (mut source, mut login_count) = (PinSource::new(file.path().into()), 0);
        for (pin, is_final_attempt, expected_error) in
            [("1", false, PinError::Refused), ("1", false, PinError::Refused), ("2", true, PinError::FinalAttempt)]
        {
            std::fs::write(&file, pin).unwrap();
            let result = source.submit_pin(is_final_attempt, |_| {
                login_count += 1;
                Err(Error::Pkcs11(RvError::PinIncorrect, Function::Login))
            });
            assert_eq!((result.unwrap_err().downcast().ok(), login_count), (Some(expected_error), 1));
        }
        source.submit_pin(false, |_| Ok(())).unwrap();
    }
}
