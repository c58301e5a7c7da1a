//! The tokens file.

use std::collections::HashMap;
use std::sync::Arc;

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use qledger_schema::ErrorCode;
use qledger_types::MemberId;
use sha2::{Digest, Sha256};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::error::{ApiError, ApiResult};
use crate::member::{Caller, Member};

const MIN_TOKEN_LENGTH: usize = 32;

/// Tokens are looked up by digest, so that the time of a lookup reveals nothing about one.
type TokenDigest = [u8; 32];

/// From the narrowest.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    Monitoring,
    /// Reads only the accounts of the chain's member with this id, or else with the token's name.
    Member(Option<MemberId>),
    /// Reads everything, and submits nothing.
    Auditor,
    Operator,
}

impl Scope {
    fn parse_name(name: &str) -> Option<Self> {
        if let Some(id) = name.strip_prefix("member=") {
            return id.parse().ok().filter(|id| *id > 0).map(|id| Self::Member(Some(id)));
        }
        let names = [("monitoring", Self::Monitoring), ("auditor", Self::Auditor), ("operator", Self::Operator)];
        names.into_iter().find(|(known, _)| known.eq_ignore_ascii_case(name)).map(|(_, scope)| scope)
    }
}

#[derive(Default)]
pub struct TokensFile {
    /// Each valid line's name and scope.
    entries: HashMap<TokenDigest, (Arc<str>, Scope)>,
    /// Describes the first invalid line.
    pub error: Option<String>,
}

impl TokensFile {
    pub fn parse_bytes(bytes: &[u8]) -> Self {
        let (mut file, text) = (Self::default(), String::from_utf8_lossy(bytes));
        for (line_number, line) in (1..).zip(text.trim_start_matches('\u{feff}').lines()) {
            if let Err(reason) = file.parse_line(line) {
                file.error.get_or_insert(format!("line {line_number} {reason}"));
            }
        }
        if file.entries.is_empty() {
            file.error.get_or_insert("the file holds no token".into());
        }
        file
    }

    fn parse_line(&mut self, line: &str) -> Result<(), String> {
        let (name, token, scope) = match line.split_whitespace().collect::<Vec<_>>()[..] {
            [] => return Ok(()),
            [first, ..] if first.starts_with('#') => return Ok(()),
            _ if line.contains(char::REPLACEMENT_CHARACTER) => return Err("is not UTF-8".into()),
            [name, token] => (name, token, Scope::Member(None)),
            [name, token, scope] if let Some(scope) = Scope::parse_name(scope) => (name, token, scope),
            _ => {
                return Err(
                    "is not `NAME TOKEN`, optionally followed by member=ID, monitoring, auditor or operator".into()
                );
            }
        };
        if token.len() < MIN_TOKEN_LENGTH || !token.is_ascii() {
            return Err(format!("does not have a token of at least {MIN_TOKEN_LENGTH} ASCII characters"));
        }
        let digest = Sha256::digest(token).into();
        match self.entries.insert(digest, (name.into(), scope)) {
            None => Ok(()),
            Some(earlier) => {
                if earlier.1 < scope {
                    self.entries.insert(digest, earlier);
                }
                Err("repeats a token".into())
            }
        }
    }
}

struct Grant {
    caller: Caller,
    _revoke_on_drop: DropGuard,
}

#[derive(Default)]
pub struct Tokens(HashMap<TokenDigest, Grant>);

impl Tokens {
    /// Revokes every token that `file` does not list unchanged. A name keeps its limits and their usage.
    pub fn apply_file(&mut self, file: TokensFile, create_member: impl Fn(&str) -> Member) {
        let members = self.0.values().map(|grant| Arc::clone(&grant.caller.member));
        let mut members: HashMap<_, _> = members.map(|member| (Arc::clone(&member.name), member)).collect();
        self.0.retain(|digest, grant| {
            file.entries.get(digest) == Some(&(Arc::clone(&grant.caller.member.name), grant.caller.scope))
        });
        for (digest, (name, scope)) in file.entries {
            let member = Arc::clone(members.entry(name).or_insert_with_key(|name| create_member(name).into()));
            self.0.entry(digest).or_insert_with(|| {
                let (signature_check, revocation) = (Arc::clone(&member.signature_check), CancellationToken::new());
                let _revoke_on_drop = revocation.clone().drop_guard();
                Grant { caller: Caller { scope, member, signature_check, revocation }, _revoke_on_drop }
            });
        }
    }

    pub fn authenticate_request(&self, headers: &HeaderMap) -> ApiResult<Caller> {
        headers
            .get(AUTHORIZATION)
            .and_then(|value| value.to_str().ok()?.split_once(' '))
            .filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))
            .and_then(|(_, token)| self.0.get(&TokenDigest::from(Sha256::digest(token.trim()))))
            .map(|grant| grant.caller.clone())
            .ok_or_else(|| {
                ApiError::new(ErrorCode::Unauthorized, "send a valid member token as `Authorization: Bearer TOKEN`")
            })
    }
}
