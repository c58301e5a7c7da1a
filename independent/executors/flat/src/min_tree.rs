//! A tournament tree: an array of keys that finds the lowest index of its least key.

/// The children of a node span 64 bytes.
const FANOUT: usize = 8;
/// The key of an index that is absent.
pub const ABSENT: u64 = u64::MAX;

#[derive(Default)]
pub struct MinTree {
    /// The keys first. Each further level holds the minimum of each group below it, and the last has one group.
    levels: Vec<Vec<[u64; FANOUT]>>,
}

fn compute_minimum(group: &[u64; FANOUT]) -> u64 {
    group.iter().copied().fold(ABSENT, u64::min)
}

impl MinTree {
    pub fn set_key(&mut self, index: u32, mut key: u64) {
        let mut index = index as usize;
        while self.levels.is_empty() || index >= FANOUT.pow(self.levels.len() as u32) {
            let mut root = [ABSENT; FANOUT];
            root[0] = self.get_minimum();
            self.levels.push(vec![root]);
        }
        for level in &mut self.levels {
            if index / FANOUT >= level.len() {
                level.resize(index / FANOUT + 1, [ABSENT; FANOUT]);
            }
            let group = &mut level[index / FANOUT];
            if std::mem::replace(&mut group[index % FANOUT], key) == key {
                break;
            }
            (index, key) = (index / FANOUT, compute_minimum(group));
        }
    }

    fn get_minimum(&self) -> u64 {
        self.levels.last().map_or(ABSENT, |level| compute_minimum(&level[0]))
    }

    /// Returns the lowest index of the least key, if that key is below `limit`.
    pub fn find_index_below(&self, limit: u64) -> Option<u32> {
        let minimum = Some(self.get_minimum()).filter(|&minimum| minimum < limit)?;
        let index = self.levels.iter().rev().try_fold(0, |group_index, level| {
            Some(group_index * FANOUT + level[group_index].iter().position(|&key| key == minimum)?)
        });
        index.map(|index: usize| index as u32)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn matches_linear_search_while_growing() {
        let (mut tree, mut keys) = (MinTree::default(), [ABSENT; 700]);
        for step in 0..5000 {
            let index = step * 7919 % keys.len().min(step / 4 + 1);
            keys[index] = if step % 3 == 0 { ABSENT } else { step as u64 * 31 % 97 };
            tree.set_key(index as u32, keys[index]);
            let limit = step as u64 % 20;
            let expected = keys.iter().zip(0..).filter(|(key, _)| **key < limit).min().map(|(_, index)| index);
            assert_eq!(tree.find_index_below(limit), expected, "step {step}");
        }
    }
}
