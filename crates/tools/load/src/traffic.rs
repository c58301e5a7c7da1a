//! Seeded traffic shapes.

use std::collections::VecDeque;

use anyhow::{Result, ensure};
use qledger_types::AccountId;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use rand_distr::{Distribution, Zipf};
use serde::Serialize;

use crate::keys::KeyAssignment;
use crate::trace::TraceRow;

const ACCOUNT_EXPONENT: f64 = 1.1;
const ENTRY_NODE_EXPONENT: f64 = 0.7;
const FEW_ACCOUNT_COUNT: u32 = 8;
const HOT_SET_PERIOD_US: u64 = 5_000_000;
const BURST_PERIOD_US: u64 = 2_500_000;
const BURST_FACTOR: u64 = 5;
const RETRY_PROBABILITY: f64 = 0.1;
/// A retry repeats one of this many latest rows, so some originals are pending and others are finalized.
const RETRY_HISTORY_LENGTH: usize = 1 << 16;
/// Small enough that the busiest sender's balance lasts for about 100 million transfers.
const MAX_AMOUNT: u64 = 20;
/// A prime above every account count, so that multiplying by it permutes the accounts.
const SCATTER_MULTIPLIER: u64 = 6_942_849_779;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Shape {
    /// Zipf(1.1) senders and receivers scattered over all accounts, and Zipf(0.7) entry nodes
    #[default]
    Zipf,
    /// Eight senders
    FewSenders,
    /// Eight receivers
    FewReceivers,
    /// The busiest accounts change every 5 seconds
    MovingHotSet,
    /// Five times the rate for 0.5 of every 2.5 seconds
    Bursts,
    /// A tenth of the rows send an earlier row's bytes again
    Retries,
    /// All submissions enter through one node
    OneEntry,
    /// All submissions enter through two nodes
    TwoEntries,
    /// Uniform senders, receivers and entry nodes
    Uniform,
}

#[derive(Debug, Clone, Copy)]
pub struct TrafficOptions {
    pub shape: Shape,
    /// Rows per second.
    pub rate: u64,
    /// `None` yields rows until the run is stopped.
    pub seconds: Option<f64>,
    pub seed: u64,
    pub account_count: u32,
    pub node_count: usize,
}

/// Zipf-distributed indexes whose ranks are scattered over `0..count`.
#[derive(Debug, Clone)]
pub(crate) struct ScatteredZipf {
    ranks: Zipf<f64>,
    count: u64,
    offset: u64,
}

impl ScatteredZipf {
    fn new(count: u32, exponent: f64, rng: &mut Xoshiro256PlusPlus) -> Result<Self> {
        ensure!(count > 0, "cannot sample from 0 accounts or nodes");
        Ok(Self { ranks: Zipf::new(count.into(), exponent)?, count: count.into(), offset: rng.random::<u32>().into() })
    }

    pub(crate) fn for_accounts(account_count: u32, rng: &mut Xoshiro256PlusPlus) -> Result<Self> {
        Self::new(account_count, ACCOUNT_EXPONENT, rng)
    }

    fn scatter_rank(&self, rank: u64) -> u32 {
        ((rank % self.count * (SCATTER_MULTIPLIER % self.count) + self.offset) % self.count) as u32
    }

    /// `rank_shift` moves the whole distribution to other indexes.
    pub(crate) fn sample_index(&self, rank_shift: u64, rng: &mut Xoshiro256PlusPlus) -> u32 {
        self.scatter_rank(self.ranks.sample(rng) as u64 + rank_shift)
    }
}

/// An iterator over the rows of one shape. Equal options yield equal rows.
#[derive(Debug, Clone)]
pub struct Traffic {
    options: TrafficOptions,
    rng: Xoshiro256PlusPlus,
    senders: ScatteredZipf,
    receivers: ScatteredZipf,
    nodes: ScatteredZipf,
    next_index: u64,
    row_count: u64,
    retry_history: VecDeque<(u64, TraceRow)>,
}

impl Traffic {
    pub fn new(options: TrafficOptions) -> Result<Self> {
        let TrafficOptions { rate, seconds, account_count, node_count, .. } = options;
        ensure!(rate > 0, "rate is 0, expected at least 1 transfer per second");
        ensure!(account_count >= 2, "account_count is {account_count}, expected at least 2");
        if let Some(seconds) = seconds {
            ensure!(seconds.is_finite() && seconds > 0.0, "seconds is {seconds}, expected a positive number");
        }
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(options.seed);
        Ok(Self {
            senders: ScatteredZipf::for_accounts(account_count, &mut rng)?,
            receivers: ScatteredZipf::for_accounts(account_count, &mut rng)?,
            nodes: ScatteredZipf::new(node_count.try_into()?, ENTRY_NODE_EXPONENT, &mut rng)?,
            next_index: 0,
            row_count: seconds.map_or(u64::MAX, |seconds| (seconds * rate as f64).round() as u64),
            retry_history: VecDeque::new(),
            options,
            rng,
        })
    }

    /// Makes each `bulk_size` rows one file. It is due with its last row, enters through that row's node, and has only
    /// senders with that row's key.
    pub fn group_bulks(mut self, bulk_size: usize, keys: KeyAssignment) -> impl Iterator<Item = TraceRow> {
        let account_count = self.options.account_count;
        let build_bulk = move || {
            let rows: Vec<_> = self.by_ref().take(bulk_size).collect();
            let TraceRow { offset_us, node, from, .. } = *rows.last()?;
            let key_index = keys.get_key_index(from);
            Some(rows.into_iter().map(move |row| {
                let nearest = (row.from - keys.get_key_index(row.from)).checked_add(key_index);
                let from = nearest.filter(|id| *id < account_count).unwrap_or(key_index);
                TraceRow { offset_us, node, from, to: if row.to == from { row.from } else { row.to }, ..row }
            }))
        };
        std::iter::from_fn(build_bulk).flatten()
    }

    fn compute_offset_us(&self, index: u64) -> u64 {
        let offset_us = index * 1_000_000 / self.options.rate;
        let phase_us = offset_us % BURST_PERIOD_US;
        if self.options.shape == Shape::Bursts { offset_us - phase_us + phase_us / BURST_FACTOR } else { offset_us }
    }

    fn sample_node(&mut self) -> u32 {
        match self.options.shape {
            Shape::OneEntry => self.nodes.scatter_rank(1),
            Shape::TwoEntries => self.nodes.scatter_rank(self.rng.random_range(1..=2)),
            Shape::Uniform => self.rng.random_range(0..self.nodes.count) as u32,
            _ => self.nodes.sample_index(0, &mut self.rng),
        }
    }

    fn sample_parties(&mut self, offset_us: u64) -> (AccountId, AccountId) {
        let (shape, account_count, rng) = (self.options.shape, self.options.account_count, &mut self.rng);
        let mut sample_account = |accounts: &ScatteredZipf, few_shape| match shape {
            Shape::Uniform => rng.random_range(0..account_count),
            Shape::MovingHotSet => accounts.sample_index(offset_us / HOT_SET_PERIOD_US * 1_000_003, rng),
            _ if shape == few_shape => accounts.scatter_rank(rng.random_range(0..FEW_ACCOUNT_COUNT).into()),
            _ => accounts.sample_index(0, rng),
        };
        loop {
            let from = sample_account(&self.senders, Shape::FewSenders);
            let to = sample_account(&self.receivers, Shape::FewReceivers);
            if from != to {
                return (from, to);
            }
        }
    }
}

impl Iterator for Traffic {
    type Item = TraceRow;

    fn next(&mut self) -> Option<TraceRow> {
        let index = self.next_index;
        if index == self.row_count {
            return None;
        }
        self.next_index += 1;
        let (offset_us, node) = (self.compute_offset_us(index), self.sample_node());
        if !self.retry_history.is_empty() && self.rng.random_bool(RETRY_PROBABILITY) {
            let (original_index, original) = self.retry_history[self.rng.random_range(0..self.retry_history.len())];
            return Some(TraceRow { offset_us, node, retry_of: Some(original_index), ..original });
        }
        let (from, to) = self.sample_parties(offset_us);
        let row = TraceRow { offset_us, node, from, to, amount: self.rng.random_range(1..=MAX_AMOUNT), retry_of: None };
        if self.options.shape == Shape::Retries {
            if self.retry_history.len() == RETRY_HISTORY_LENGTH {
                self.retry_history.pop_front();
            }
            self.retry_history.push_back((index, row));
        }
        Some(row)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use clap::ValueEnum;

    use super::*;

    fn generate_rows(shape: Shape, seed: u64) -> Vec<TraceRow> {
        let options =
            TrafficOptions { shape, rate: 1000, seconds: Some(6.0), seed, account_count: 100_000, node_count: 16 };
        Traffic::new(options).unwrap().collect()
    }

    fn count_distinct(shape: Shape, get_field: fn(&TraceRow) -> u32) -> usize {
        generate_rows(shape, 1).iter().map(get_field).collect::<BTreeSet<_>>().len()
    }

    #[test]
    fn every_shape_is_seeded_ordered_and_in_range() {
        for shape in Shape::value_variants() {
            let rows = generate_rows(*shape, 1);
            assert_eq!(rows.len(), 6000);
            assert!(rows == generate_rows(*shape, 1) && rows != generate_rows(*shape, 2));
            assert!(rows.is_sorted_by_key(|row| row.offset_us));
            assert!(rows.iter().all(|row| row.from != row.to && row.from.max(row.to) < 100_000 && row.node < 16));
            assert_eq!(rows.iter().any(|row| row.retry_of.is_some()), *shape == Shape::Retries);
        }
    }

    #[test]
    fn shapes_concentrate_load_as_documented() {
        assert_eq!(count_distinct(Shape::FewSenders, |row| row.from), 8);
        assert_eq!(count_distinct(Shape::FewReceivers, |row| row.to), 8);
        assert_eq!(count_distinct(Shape::OneEntry, |row| row.node), 1);
        assert_eq!(count_distinct(Shape::TwoEntries, |row| row.node), 2);
        assert!(2 * count_distinct(Shape::Zipf, |row| row.from) < count_distinct(Shape::Uniform, |row| row.from));
    }
}
