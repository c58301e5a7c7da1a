//! The patches in defects/, which defects/run.py builds and runs.

use std::fs;
use std::path::Path;

#[test]
fn every_hunk_of_a_seeded_defect_matches_the_source() {
    let crate_directory = Path::new(env!("CARGO_MANIFEST_DIR"));
    let paths = fs::read_dir(crate_directory.join("defects")).unwrap().map(|entry| entry.unwrap().path());
    let mut hunk_count = 0;
    for path in paths.filter(|path| path.extension().is_some_and(|extension| extension == "patch")) {
        let patch = fs::read_to_string(&path).unwrap();
        // Each patch changes one file.
        let (source_path, hunks) = patch.split_once("+++ b/independent/guard/").unwrap().1.split_once('\n').unwrap();
        let source = fs::read_to_string(crate_directory.join(source_path)).unwrap();
        for hunk in hunks.split("@@ -").skip(1) {
            let old_lines = hunk.split_inclusive('\n').skip(1).filter_map(|line| line.strip_prefix([' ', '-']));
            let old_text: String = old_lines.collect();
            assert!(source.contains(&old_text), "{}: {source_path} does not contain:\n{old_text}", path.display());
            hunk_count += 1;
        }
    }
    assert!(hunk_count >= 5, "found {hunk_count} hunks, expected at least 5");
}
