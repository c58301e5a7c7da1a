//! The bearer tokens of the bank's systems and approvers.

use std::collections::{HashMap, HashSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use sha2::{Digest, Sha256};

use crate::config::read_text;

const MIN_TOKEN_BYTES: usize = 32;

/// Every role can read. A token has one role, so nobody approves a payment with the token that sent it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    Payer,
    Approver,
    Reader,
}

#[derive(Debug, Clone)]
pub struct Caller {
    pub name: String,
    pub role: Role,
}

/// By SHA-256, so that the time of a lookup reveals nothing about a token.
pub struct Tokens(HashMap<[u8; 32], Caller>);

impl Tokens {
    /// No error quotes a line.
    pub fn load(path: &Path) -> Result<Self> {
        let (text, mut callers, mut names) = (read_text(path)?, HashMap::new(), HashSet::new());
        for (line_number, line) in
            (1..).zip(text.lines()).filter(|(_, line)| !line.trim().is_empty() && !line.starts_with('#'))
        {
            let location = format!("{}, line {line_number}", path.display());
            let (name, token, role) = match Vec::from_iter(line.split_whitespace())[..] {
                [name, token, "payer"] => (name, token, Role::Payer),
                [name, token, "approver"] => (name, token, Role::Approver),
                [name, token, "reader"] => (name, token, Role::Reader),
                _ => bail!("{location}: expected a name, a token, and payer, approver or reader"),
            };
            ensure!(
                token.len() >= MIN_TOKEN_BYTES,
                "{location}: the token has fewer than {MIN_TOKEN_BYTES} characters"
            );
            let previous = callers.insert(Sha256::digest(token).into(), Caller { name: name.into(), role });
            ensure!(previous.is_none() && names.insert(name), "{location}: the name or the token occurs twice");
        }
        Ok(Self(callers))
    }

    /// `authorization` is the value of that header.
    pub fn find_caller(&self, authorization: &str) -> Option<&Caller> {
        let (_, token) = authorization.split_once(' ').filter(|(scheme, _)| scheme.eq_ignore_ascii_case("bearer"))?;
        self.0.get(&<[u8; 32]>::from(Sha256::digest(token.trim())))
    }
}
