//! What happened when, printed as it happens and kept for the report.

use std::time::Instant;

use parking_lot::Mutex;
use serde::Serialize;

#[derive(Debug, Clone, Serialize)]
pub struct TimelineEntry {
    pub time_s: f64,
    pub message: String,
}

pub struct Timeline {
    started_at: Instant,
    uses_standard_error: bool,
    entries: Mutex<Vec<TimelineEntry>>,
}

impl Timeline {
    pub fn new(uses_standard_error: bool) -> Self {
        Self { started_at: Instant::now(), uses_standard_error, entries: Mutex::default() }
    }

    pub fn get_elapsed_s(&self) -> f64 {
        self.started_at.elapsed().as_millis() as f64 / 1000.0
    }

    pub fn log(&self, message: String) {
        let time_s = self.get_elapsed_s();
        let line = format!("{time_s:>7.1} s  {message}");
        if self.uses_standard_error {
            eprintln!("{line}");
        } else {
            println!("{line}");
        }
        self.entries.lock().push(TimelineEntry { time_s, message });
    }

    pub fn list_entries(&self) -> Vec<TimelineEntry> {
        self.entries.lock().clone()
    }
}
