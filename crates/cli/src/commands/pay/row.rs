//! What the proofs so far say about one row, and what to send for it next (O11, O12). No I/O.

use qledger_types::{AccountId, Height, TransactionId};

/// The fields of a row that a correction may change.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Content {
    pub to: AccountId,
    pub amount: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ReceiptPosition {
    pub id: TransactionId,
    pub height: Height,
    pub index: u32,
}

/// The proved result of a row's order in one attempt.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum AttemptResult {
    Settled(Content, ReceiptPosition),
    Rejected(Content, String, ReceiptPosition),
    Cancelled(ReceiptPosition),
    /// The order expired, or a [`Request::Skip`] used it. Neither says anything about the row.
    Unused,
    /// Something other than this batch used the reference, so no later attempt is safe.
    Foreign(ReceiptPosition),
}

impl AttemptResult {
    pub fn get_position(&self) -> Option<ReceiptPosition> {
        match self {
            Self::Settled(_, position)
            | Self::Rejected(.., position)
            | Self::Cancelled(position)
            | Self::Foreign(position) => Some(*position),
            Self::Unused => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Pay,
    RetryRejected,
    Cancel,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Request {
    Pay,
    Cancel,
    /// Uses the row's order in an attempt that exists for other rows. Only that proves the row unpaid in it.
    Skip,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct RowProgress {
    content: Content,
    /// The row is proved unpaid in every earlier attempt.
    attempt: u32,
    /// The latest result that is not `Unused`, with its attempt.
    latest: Option<(u32, AttemptResult)>,
    /// An older copy of the file must not count as a correction of a newer one.
    was_content_rejected: bool,
    /// Each run retries a row at most once.
    is_latest_from_this_run: bool,
    is_confirmed_unpaid: bool,
}

impl RowProgress {
    pub fn new(content: Content) -> Self {
        Self {
            content,
            attempt: 0,
            latest: None,
            was_content_rejected: false,
            is_latest_from_this_run: false,
            is_confirmed_unpaid: false,
        }
    }

    /// The attempt in which the row lacks a result, unless it is finished.
    pub fn get_open_attempt(&self) -> Option<u32> {
        let is_final = matches!(self.latest, Some((_, AttemptResult::Settled(..) | AttemptResult::Foreign(_))));
        (!is_final && !self.is_confirmed_unpaid).then_some(self.attempt)
    }

    /// Records the result of the open attempt. `is_from_this_run` is false if a lookup found it.
    pub fn record_result(&mut self, result: AttemptResult, is_from_this_run: bool) {
        assert!(self.get_open_attempt().is_some(), "a finished row has no open attempt");
        self.was_content_rejected |= matches!(result, AttemptResult::Rejected(content, ..) if content == self.content);
        if result != AttemptResult::Unused {
            (self.latest, self.is_latest_from_this_run) = (Some((self.attempt, result)), is_from_this_run);
        }
        self.attempt += 1;
    }

    /// The ledger has proved that the open attempt does not exist.
    pub fn confirm_unpaid(&mut self) {
        assert!(self.get_open_attempt().is_some() && self.latest.is_some(), "only a rejected row is unpaid");
        self.is_confirmed_unpaid = true;
    }

    pub fn select_request(&self, mode: Mode) -> Request {
        let Some((_, latest)) = &self.latest else {
            return if mode == Mode::Cancel { Request::Cancel } else { Request::Pay };
        };
        let is_cancelled = matches!(latest, AttemptResult::Cancelled(_));
        match mode {
            // An earlier cancel does not stop a `--retry-rejected` that has read it, so each run needs its own.
            Mode::Cancel if !(is_cancelled && self.is_latest_from_this_run) => Request::Cancel,
            _ if self.is_latest_from_this_run => Request::Skip,
            Mode::RetryRejected => Request::Pay,
            Mode::Pay if !is_cancelled && !self.was_content_rejected => Request::Pay,
            _ => Request::Skip,
        }
    }

    /// The result that decides the row, with its attempt. `None` while the row is unknown.
    pub fn get_final_result(&self) -> Option<&(u32, AttemptResult)> {
        self.latest.as_ref().filter(|_| self.get_open_attempt().is_none())
    }

    /// Whether the row's id is used by a payment that is not the one in the file.
    pub fn is_mismatch(&self) -> bool {
        match &self.latest {
            Some((_, AttemptResult::Settled(content, _))) => *content != self.content,
            Some((_, AttemptResult::Foreign(_))) => true,
            _ => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ORIGINAL: Content = Content { to: 2, amount: 10 };
    const CORRECTED: Content = Content { to: 3, amount: 10 };
    const POSITION: ReceiptPosition = ReceiptPosition { id: TransactionId([0; 32]), height: 1, index: 0 };

    fn reject(content: Content) -> AttemptResult {
        AttemptResult::Rejected(content, "insufficient_funds".into(), POSITION)
    }

    /// The requests of a plain run, of `--retry-rejected` and of `--cancel`.
    fn list_requests(content: Content, results: &[AttemptResult], is_from_this_run: bool) -> [Request; 3] {
        let mut row = RowProgress::new(content);
        results.iter().for_each(|result| row.record_result(result.clone(), is_from_this_run));
        assert_eq!(row.get_open_attempt(), Some(results.len() as u32));
        assert_eq!(row.get_final_result(), None, "a later attempt may have paid it");
        [Mode::Pay, Mode::RetryRejected, Mode::Cancel].map(|mode| row.select_request(mode))
    }

    #[test]
    fn request_follows_the_latest_result() {
        use Request::{Cancel, Pay, Skip};
        let (unused, cancelled) = (AttemptResult::Unused, AttemptResult::Cancelled(POSITION));
        assert_eq!(list_requests(ORIGINAL, &[], false), [Pay, Pay, Cancel]);
        assert_eq!(list_requests(ORIGINAL, std::slice::from_ref(&unused), true), [Pay, Pay, Cancel]);
        assert_eq!(list_requests(ORIGINAL, &[reject(ORIGINAL), unused.clone()], false), [Skip, Pay, Cancel]);
        assert_eq!(list_requests(CORRECTED, &[reject(ORIGINAL), unused], false), [Pay, Pay, Cancel]);
        assert_eq!(list_requests(CORRECTED, &[reject(ORIGINAL), cancelled.clone()], false), [Skip, Pay, Cancel]);
        assert_eq!(list_requests(ORIGINAL, &[cancelled], true), [Skip, Skip, Skip]);
    }

    #[test]
    fn older_copy_is_no_correction() {
        assert_eq!(list_requests(ORIGINAL, &[reject(ORIGINAL), reject(CORRECTED)], false)[0], Request::Skip);
    }

    #[test]
    fn run_does_not_retry_its_own_rejection() {
        assert_eq!(list_requests(ORIGINAL, &[reject(ORIGINAL)], true), [Request::Skip, Request::Skip, Request::Cancel]);
    }

    #[test]
    fn settlement_finishes_the_row_whatever_its_content() {
        for (content, is_mismatch) in [(ORIGINAL, false), (CORRECTED, true)] {
            let mut row = RowProgress::new(ORIGINAL);
            row.record_result(AttemptResult::Settled(content, POSITION), false);
            assert_eq!((row.get_open_attempt(), row.is_mismatch()), (None, is_mismatch));
        }
    }
}
