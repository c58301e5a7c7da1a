//! Member tokens and their rate limits.

use std::collections::HashMap;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use governor::clock::Clock;
use governor::{DefaultDirectRateLimiter, Quota, RateLimiter};
use qledger_schema::{ErrorCode, MAX_SUBMISSION_TRANSACTIONS};
use sha2::{Digest, Sha256};

use crate::error::ApiError;
use crate::{ConfigError, Limits};

const MIN_TOKEN_LENGTH: usize = 32;

pub struct Member {
    name: String,
    requests: DefaultDirectRateLimiter,
    transactions: DefaultDirectRateLimiter,
}

impl Member {
    fn new(name: &str, limits: &Limits) -> Self {
        // The largest submission must be able to pass, however low the rate.
        let min_burst = const { NonZeroU32::new(MAX_SUBMISSION_TRANSACTIONS as u32).unwrap() };
        let rate = limits.transactions_per_second;
        Self {
            name: name.into(),
            requests: RateLimiter::direct(Quota::per_second(limits.requests_per_second)),
            transactions: RateLimiter::direct(Quota::per_second(rate).allow_burst(rate.max(min_burst))),
        }
    }

    pub fn charge_transactions(&self, count: usize) -> Result<(), ApiError> {
        self.charge_limiter(&self.transactions, count as u32, "transactions_per_second")
    }

    fn charge_limiter(&self, limiter: &DefaultDirectRateLimiter, count: u32, name: &str) -> Result<(), ApiError> {
        let error = || ApiError::new(ErrorCode::RateLimited, format!("member {} exceeds {name}", self.name));
        match NonZeroU32::new(count).map(|count| limiter.check_n(count)) {
            None | Some(Ok(Ok(()))) => Ok(()),
            Some(Ok(Err(refusal))) => Err(error().with_retry_after(refusal.wait_time_from(limiter.clock().now()))),
            Some(Err(_)) => Err(error()),
        }
    }
}

/// Keyed by the token's digest, so that the time of a lookup reveals nothing about a token.
pub struct Members(HashMap<[u8; 32], Arc<Member>>);

impl Members {
    pub fn load(path: &Path, limits: &Limits) -> Result<Self, ConfigError> {
        let build_error = |reason: String| ConfigError::from_file("tokens_file", path, reason);
        let text = std::fs::read_to_string(path).map_err(|error| build_error(error.to_string()))?;
        let (mut by_token, mut by_name) = (HashMap::new(), HashMap::new());
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => {}
                [first, ..] if first.starts_with('#') => {}
                [name, token] if token.len() >= MIN_TOKEN_LENGTH && token.is_ascii() => {
                    // A member's tokens share its limits.
                    let member = by_name.entry(name).or_insert_with(|| Arc::new(Member::new(name, limits)));
                    if by_token.insert(Sha256::digest(token).into(), Arc::clone(member)).is_some() {
                        return Err(build_error(format!("line {line_number} repeats a token")));
                    }
                }
                _ => {
                    return Err(build_error(format!(
                        "line {line_number} is not NAME TOKEN with a token of at least {MIN_TOKEN_LENGTH} ASCII characters"
                    )));
                }
            }
        }
        if by_token.is_empty() {
            return Err(build_error("the file holds no token".into()));
        }
        Ok(Self(by_token))
    }

    /// Also charges one request to the member.
    pub fn authenticate_request(&self, headers: &HeaderMap) -> Result<Arc<Member>, ApiError> {
        let member = headers
            .get(AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .and_then(|(_, token)| self.0.get(&<[u8; 32]>::from(Sha256::digest(token.trim()))))
            .ok_or_else(|| {
                ApiError::new(ErrorCode::Unauthorized, "send a valid member token as `Authorization: Bearer TOKEN`")
            })?;
        member.charge_limiter(&member.requests, 1, "requests_per_second")?;
        Ok(Arc::clone(member))
    }
}
