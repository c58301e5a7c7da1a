//! The undo logs of the pending blocks (X16).

use std::collections::VecDeque;

#[derive(Default)]
pub struct UndoStack<L> {
    /// Oldest first.
    logs: VecDeque<L>,
    /// The last removed log, whose buffers the next block reuses to avoid page faults.
    spare: L,
}

impl<L: Default> UndoStack<L> {
    /// Moves `log` to the stack, and replaces it with one whose content the caller must clear.
    pub fn push_log(&mut self, log: &mut L) {
        self.logs.push_back(std::mem::replace(log, std::mem::take(&mut self.spare)));
    }

    /// Removes the log of the block that is committed.
    pub fn remove_oldest(&mut self) -> &L {
        self.spare = self.logs.pop_front().expect("a block is pending");
        &self.spare
    }

    /// Moves the log of the block that is discarded to `log`.
    pub fn pop_newest(&mut self, log: &mut L) {
        self.spare = std::mem::replace(log, self.logs.pop_back().expect("a block is pending"));
    }
}
