//! The guard's answer to a request (U1).

use crate::codec::Codec;
use crate::error::{Error, Result};

const MAX_REASON_BYTES: usize = 1024;

define_enums! {
    #[derive(Copy)]
    enum Check {
        0 => Certificate,
        1 => Slot,
        2 => Equivocation,
        3 => Lock,
        4 => Recovery,
        5 => Restart,
        6 => Request,
        7 => Header,
        8 => Input,
        9 => ParentRoot,
        10 => Attested,
    }
}

/// Every verdict but an approval.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Denial {
    NeedsMembership { epoch: u64 },
    UnknownBlock,
    Refused(Check, Error),
}

/// An approval has the bytes that the key may sign, which are empty if the request asks for no signature.
pub type Verdict = Result<Vec<u8>, Denial>;

pub fn write_verdict(verdict: &Verdict, output: &mut Vec<u8>) {
    match verdict {
        Ok(message) => {
            (0u8, message.len() as u32).write_to(output);
            output.extend_from_slice(message);
        }
        Err(Denial::NeedsMembership { epoch }) => (1u8, *epoch).write_to(output),
        Err(Denial::UnknownBlock) => 2u8.write_to(output),
        Err(Denial::Refused(check, reason)) => (3u8, (*check, reason.to_text(MAX_REASON_BYTES))).write_to(output),
    }
}

pub trait OrRefuse<T> {
    /// Labels an error with the check that it fails.
    fn or_refuse(self, check: Check) -> Result<T, Denial>;
}

impl<T> OrRefuse<T> for Result<T> {
    fn or_refuse(self, check: Check) -> Result<T, Denial> {
        self.map_err(|reason| Denial::Refused(check, reason))
    }
}

/// Builds a refusal from the name of a [`Check`] and a format string.
macro_rules! refusal {
    ($check:ident, $($message:tt)+) => {
        $crate::verdict::Denial::Refused($crate::verdict::Check::$check, error!($($message)+))
    };
}

/// Returns a refusal unless the condition holds.
macro_rules! require {
    ($check:ident, $condition:expr, $($message:tt)+) => {
        let holds: bool = $condition;
        if !holds {
            return Err(refusal!($check, $($message)+));
        }
    };
}
