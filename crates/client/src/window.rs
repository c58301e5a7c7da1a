//! Which heights the payment window covers, and the height of an order's creation time (K16).

use std::collections::{BTreeSet, HashMap};
use std::time::{Duration, Instant, SystemTime, UNIX_EPOCH};

use qledger_types::{Height, TransactionBody};

use crate::{Client, ClientError, Payment, RequestKind};

/// How far the clock that supplied a creation time may be ahead of block time.
const CLOCK_SKEW_MS: u64 = 60_000;

fn get_clock_ms() -> u64 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_millis() as u64
}

/// A time in the future would exclude the order's first attempt from the search for its result.
pub fn check_creation_time(created_at_ms: u64) -> Result<(), ClientError> {
    match created_at_ms.saturating_sub(get_clock_ms()) {
        0 => Ok(()),
        excess_ms => Err(ClientError::Config(format!(
            "the creation time is in the future, {excess_ms} ms ahead of this machine's clock; check its UTC offset"
        ))),
    }
}

/// The lifetime of a new body, in heights.
pub fn compute_default_lifetime(max_lifetime: u16) -> u16 {
    max_lifetime - max_lifetime / 8 * 3
}

/// The payment window at the verified head.
#[derive(Debug, Clone, Copy)]
pub struct PaymentWindow {
    pub height: Height,
    pub rule_version: u16,
    pub max_lifetime: u16,
    /// No later block executes a body with a lower `unused_through` (V12).
    pub payments_after: Height,
    /// The last height under rule version 1, or 0.
    pub upgrade_height: Height,
    /// The last height under an earlier rule version, or 0. Up to it, a body of version 1 may have settled a reference
    /// without consuming its payment id.
    pub last_unprotected_height: Height,
}

impl PaymentWindow {
    /// `None` unless the window covers `unused_through`. There are only two values, so that a retry usually has the
    /// same bytes, and gets no `duplicate` receipt.
    pub fn select_lifetime(&self, unused_through: Height) -> Option<u16> {
        let Self { height, max_lifetime, .. } = *self;
        let is_sufficient = |lifetime: &u16| height.saturating_sub(unused_through) <= u64::from(*lifetime) * 3 / 4;
        let lifetime = [compute_default_lifetime(max_lifetime), max_lifetime].into_iter().find(is_sufficient);
        lifetime.filter(|_| unused_through >= self.get_lowest_bound())
    }

    /// Consensus remembers every result after this height.
    pub(crate) fn get_lowest_bound(&self) -> Height {
        self.payments_after.max(self.last_unprotected_height)
    }

    pub fn covers_height(&self, unused_through: Height) -> bool {
        self.select_lifetime(unused_through).is_some()
    }

    /// Whether the next block could execute the unique `body` (V12).
    pub fn is_executable(&self, body: &TransactionBody) -> bool {
        *body.list_heights().start() > self.payments_after
            && (self.height + 1..=self.height + Height::from(self.max_lifetime)).contains(&body.expiry_height.get())
    }
}

impl Client {
    /// As of the latest call. Fails under rule version 1 (K20).
    pub fn get_window(&self) -> Result<PaymentWindow, ClientError> {
        let message = "the chain runs rule version 1, under which this client signs nothing; its operators must run \
                       `qledger upgrade`";
        let chain = self.state.chain.lock();
        let max_lifetime = chain.get_latest_membership().get_max_lifetime();
        let max_lifetime = max_lifetime.ok_or_else(|| ClientError::Config(message.into()))?;
        let (height, upgrade_height) = (chain.get_head().height, chain.find_upgrade_height().unwrap_or(0));
        // The latest membership has executed no block while the head ends an epoch.
        let has_new_epoch = chain.list_epoch_ends().last().is_some_and(|(end_height, _)| end_height == height);
        let payments_after = (chain.list_epoch_ends())
            .filter_map(|(end_height, membership)| Some((end_height, membership.get_max_lifetime()?)))
            .chain((!has_new_epoch).then_some((height, max_lifetime)))
            .fold(0, |highest, (end_height, lifetime)| end_height.saturating_sub(lifetime.into()).max(highest));
        let last_unprotected_height = chain.find_last_height_before(3).unwrap_or(upgrade_height);
        let rule_version = chain.get_latest_membership().get_rule_version();
        Ok(PaymentWindow {
            height,
            rule_version,
            max_lifetime,
            payments_after,
            upgrade_height,
            last_unprotected_height,
        })
    }

    pub(crate) async fn refresh_window(&self) -> Result<PaymentWindow, ClientError> {
        self.state.load_head().await?;
        let window = self.fetch_window().await;
        self.state.save_head().await.and(window)
    }

    /// The caller loads and saves the stored head. Sends no request while the head is younger than a sixteenth of the
    /// longest lifetime.
    async fn fetch_window(&self) -> Result<PaymentWindow, ClientError> {
        let has_surveyed = !self.has_current_survey() && Box::pin(self.prepare_submission()).await?;
        let is_recent = {
            let chain = self.state.chain.lock();
            let max_age_ms = chain.get_latest_membership().rules.as_ref().map_or(0, |rules| rules.max_lifetime_ms / 16);
            get_clock_ms().abs_diff(chain.get_head().time_ms) < max_age_ms.into()
        };
        if !has_surveyed && !is_recent {
            Box::pin(self.get_signing_height()).await?;
        }
        self.get_window()
    }

    /// Replaces each `created_at_ms` by the `unused_through` that it implies, unless a lower one is set.
    pub async fn resolve_creation_times(&self, payments: &mut [Payment]) -> Result<(), ClientError> {
        self.state.load_head().await?;
        self.resolve_bounds(payments.iter_mut().collect()).await?;
        self.state.save_head().await
    }

    /// Like [`Self::resolve_creation_times`], for a caller that loads and saves the stored head itself.
    pub(crate) async fn resolve_bounds(&self, payments: Vec<&mut Payment>) -> Result<(), ClientError> {
        let times = BTreeSet::from_iter(payments.iter().filter_map(|payment| payment.created_at_ms));
        times.last().copied().map_or(Ok(()), check_creation_time)?;
        let (window, mut heights) = (self.fetch_window().await?, HashMap::new());
        let (mut previous, mut fallback_delay) = (None::<(u64, Height)>, self.get_step_timeout() / 2);
        for time_ms in times {
            // The height of an earlier time is valid too, so orders of one second share a search.
            let (first_ms, height) = match previous {
                Some((first_ms, height)) if time_ms - first_ms < 1000 => (first_ms, height),
                _ => (
                    time_ms,
                    self.find_bound(window, time_ms.saturating_sub(CLOCK_SKEW_MS), &mut fallback_delay).await?,
                ),
            };
            previous = Some((first_ms, height));
            heights.insert(time_ms, height);
        }
        for payment in payments {
            let Some(time_ms) = payment.created_at_ms.take() else { continue };
            payment.unused_through = Some(heights[&time_ms].min(payment.unused_through.unwrap_or(Height::MAX)));
        }
        Ok(())
    }

    /// Caches the header at `height` if it may give `created_at_ms` a higher bound. The bound depends on the cached
    /// headers, so another client can derive a higher one from the same time. After a failure the lower one applies.
    pub(crate) async fn cache_bound_header(&self, height: Height, created_at_ms: u64) -> Result<(), ClientError> {
        let window = self.get_window()?;
        let (cached_height, _) = self.find_cached_bound(window, created_at_ms.saturating_sub(CLOCK_SKEW_MS));
        if height <= cached_height || height > window.height || !window.covers_height(height) {
            return Ok(());
        }
        let attempt = |node| async move { self.fetch_header(&node, height).await };
        let request = Box::pin(self.run_unless_pruned(RequestKind::Read, self.get_step_timeout(), attempt));
        match tokio::time::timeout(self.get_step_timeout() / 4, request).await {
            Ok(Err(error)) if error.is_fatal() => Err(error),
            _ => Ok(()),
        }
    }

    /// The last cached height whose block time is at most `time_ms`, and whether it makes a search unnecessary.
    fn find_cached_bound(&self, window: PaymentWindow, time_ms: u64) -> (Height, bool) {
        let chain = self.state.chain.lock();
        let Some(cached) = chain.find_header_at(time_ms) else { return (0, true) };
        let is_close = time_ms - cached.time_ms <= CLOCK_SKEW_MS && window.covers_height(cached.height);
        (cached.height, is_close || cached.height >= window.height || chain.get_header(cached.height + 1).is_some())
    }

    /// A height whose block time is at most `time_ms`, or 0. Clears `fallback_delay` once a node has stalled a search for
    /// that long, so that the node delays a call only once.
    async fn find_bound(
        &self,
        window: PaymentWindow,
        time_ms: u64,
        fallback_delay: &mut Duration,
    ) -> Result<Height, ClientError> {
        if let (height, true) = self.find_cached_bound(window, time_ms) {
            return Ok(height);
        }
        // Concurrent calls wait for one search, whose result usually serves them all.
        let _guard = self.height_search_lock.acquire_or_wait(self.get_step_timeout() / 4).await;
        let (cached_height, is_sufficient) = self.find_cached_bound(window, time_ms);
        if is_sufficient {
            return Ok(cached_height);
        }
        let search =
            self.run_unless_pruned(RequestKind::NextBlock, *fallback_delay, |node| self.fetch_height(node, time_ms));
        let (start, height) = (Instant::now(), Box::pin(search).await?);
        if height.is_none() && start.elapsed() >= *fallback_delay {
            *fallback_delay = Duration::ZERO;
        }
        // A node may still have the result. Without one, K17 fails and names the missing history.
        Ok(height.unwrap_or(cached_height))
    }
}
