//! A set of slot indexes as a bitmap with four levels, which covers `MAX_HOLDS` = 64^4.

pub struct SlotSet {
    /// Level 0 has one bit per slot. Each higher level has one bit per nonzero word of the level below.
    levels: [Vec<u64>; 4],
}

impl SlotSet {
    pub fn new() -> Self {
        Self { levels: std::array::from_fn(|_| vec![0]) }
    }

    pub fn set_membership(&mut self, slot_index: u32, is_member: bool) {
        let (mut index, mut is_set) = (slot_index as usize, is_member);
        for words in &mut self.levels {
            if words.len() <= index / 64 {
                words.resize(index / 64 + 1, 0);
            }
            let word = &mut words[index / 64];
            *word = (*word & !(1 << (index % 64))) | (u64::from(is_set) << (index % 64));
            (index, is_set) = (index / 64, *word != 0);
        }
    }

    pub fn find_lowest(&self) -> Option<u32> {
        self.levels.iter().rev().try_fold(0, |index, words| {
            let word = words[index as usize];
            (word != 0).then(|| index * 64 + word.trailing_zeros())
        })
    }
}
