//! An archive that is absent, silent or damaged, and invalid configurations.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use qledger_archive::{ArchiveConfig, ArchiveListing, S3Config};
use qledger_storage::{RemoteHistory, StorageError, StorageEvent};
use qledger_types::Hash;

use crate::fixture::*;
use crate::support::*;

fn build_s3_config(endpoint: String, directory: &Path) -> ArchiveConfig {
    let credentials_file = directory.join("credentials");
    fs::write(&credentials_file, "test-key-id test-secret\n").unwrap();
    let s3 =
        S3Config { endpoint, region: "test".into(), bucket: "history".into(), credentials_file, allow_http: false };
    ArchiveConfig { s3: Some(s3), ..ArchiveConfig::default() }
}

fn damage_object(path: &Path) {
    flip_bit(path, path.metadata().unwrap().len() as usize / 2);
}

#[test]
fn absent_directory_is_not_created_and_nothing_is_pruned() {
    let mut fixture = Fixture::create(|_| {});
    fs::remove_dir(fixture.get_directory()).unwrap();
    assert!(fixture.uploader.run_step().unwrap_err().to_string().contains("the archive is unavailable"));
    let mut fixture = fixture.restart_node();
    assert_eq!((fixture.ledger.get_oldest_height(), fixture.archive.get_statistics().uploaded_height), (Some(1), 0));
    fs::create_dir(fixture.get_directory()).unwrap();
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn restart_after_every_step_loses_nothing() {
    let mut fixture = Fixture::create(|_| {});
    while fixture.uploader.run_step().unwrap() {
        fixture = fixture.restart_node();
        fixture.check_history().unwrap();
    }
    fixture.prune_history();
}

#[test]
fn object_damaged_or_deleted_after_its_upload_is_replaced_before_pruning() {
    let delete_object: fn(&Path) = |path| fs::remove_file(path).unwrap();
    for kind in ["blocks", "lists", "index"] {
        for apply_fault in [damage_object, delete_object] {
            let mut fixture = Fixture::create(|config| config.local_seconds = 9);
            fixture.upload_history();
            apply_fault(&fixture.list_objects(kind)[0]);
            fixture.config.local_seconds = 0;
            let mut fixture = fixture.restart_node();
            fixture.prune_history();
            fixture.check_history().unwrap();
            assert_eq!(fixture.archive.get_statistics().error_count, 1);
        }
    }
}

#[test]
fn damage_after_pruning_gives_errors_and_no_wrong_answer() {
    let mut fixture = Fixture::create_pruned();
    let mut error_count = 0;
    let objects = ["blocks", "lists", "index"].map(|kind| fixture.list_objects(kind)).concat();
    for path in objects.iter().filter(|path| !path.to_str().unwrap().contains("/000000000257-")) {
        damage_object(path);
        fixture = fixture.restart_node();
        error_count += usize::from(fixture.check_history() == Err(StorageError::ArchiveUnavailable));
        fixture.check_payments();
        damage_object(path);
    }
    // Reads use two packs, three lists and one index part of each volume.
    assert_eq!(error_count, 12);
    fixture.check_history().unwrap();
}

#[test]
fn silent_server_delays_one_read_and_raises_known_from() {
    let (mut fixture, listener) = (Fixture::create_pruned(), TcpListener::bind("127.0.0.1:0").unwrap());
    fixture.config = build_s3_config(format!("http://{}", listener.local_addr().unwrap()), fixture.node.root.path());
    let fixture = fixture.restart_node();
    assert_eq!(fixture.check_payments(), KEPT_HEIGHT);
    let start_time = Instant::now();
    assert_eq!(fixture.view.get_block(1), Err(StorageError::ArchiveUnavailable));
    assert_eq!(fixture.view.read_statement(0, 1, 9), Err(StorageError::ArchiveUnavailable));
    assert!(start_time.elapsed() < Duration::from_secs(5));
}

#[test]
fn failing_checkpoint_upload_does_not_stop_pruning() {
    let mut fixture = Fixture::create(|_| {});
    let directory = fixture.get_directory().join(format!("{}/v1", fixture.ledger.get_chain_id()));
    fs::create_dir_all(&directory).unwrap();
    fs::write(directory.join("state"), "not a directory").unwrap();
    assert!(fixture.uploader.run_step().is_err());
    fixture.prune_history();
    let statistics = fixture.archive.get_statistics();
    assert_eq!((statistics.checkpoint_height, statistics.released_height), (0, KEPT_HEIGHT - 1));
}

#[test]
fn truncated_object_fails_only_the_reads_that_need_it() {
    let fixture = Fixture::create_pruned();
    fixture.list_objects("index").iter().for_each(|path| fs::write(path, "x").unwrap());
    assert_eq!(fixture.view.read_statement(0, 1, 9), Err(StorageError::ArchiveUnavailable));
    assert_eq!(fixture.view.get_block(1).unwrap().as_ref(), Some(&CHAIN.get_block(1).finalized));
}

#[test]
fn batches_that_arrive_after_the_upload_are_archived_before_pruning() {
    let (node, config) = build_node();
    let (ledger, block) = (node.open_ledger(&CHAIN), CHAIN.get_block(1));
    ledger.queue_commit(block.finalized.clone(), block.tip.clone()).unwrap();
    node.wait_for_event(StorageEvent::Committed { height: 1 });
    node.commit_through_checkpoint(&ledger, &CHAIN, LAST_HEIGHT);
    let mut fixture = Fixture::attach_ledger(ledger, node, ArchiveConfig { local_seconds: 9, ..config });
    fixture.uploader.backfill_timeout = Some(Duration::ZERO);
    fixture.upload_history();
    assert_eq!(fixture.archive.get_statistics().uploaded_height, LAST_HEIGHT);
    fixture.ledger.insert_batches(1, &block.batches).unwrap();
    fixture.config.local_seconds = 0;
    let mut fixture = fixture.restart_node();
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn response_is_not_read_beyond_its_range() {
    const MAX_SENT_MIB: usize = 256;
    let (mut fixture, listener) = (Fixture::create_pruned(), TcpListener::bind("127.0.0.1:0").unwrap());
    fixture.config = build_s3_config(format!("http://{}", listener.local_addr().unwrap()), fixture.node.root.path());
    let (fixture, (sender, sent_chunks)) = (fixture.restart_node(), std::sync::mpsc::channel());
    std::thread::spawn(move || {
        let mut stream = listener.accept()?.0;
        let mut lines = BufReader::new(&stream).lines().map_while(Result::ok);
        let range = lines.find_map(|line| line.strip_prefix("range: bytes=").map(String::from)).unwrap_or_default();
        write!(stream, "HTTP/1.1 206 Partial Content\r\nContent-Range: bytes {range}/9999999\r\n")?;
        write!(stream, "Content-Length: {}\r\n\r\n", MAX_SENT_MIB << 20)?;
        (0..MAX_SENT_MIB).try_for_each(|_| stream.write_all(&vec![0; 1 << 20]).map(|()| _ = sender.send(())))
    });
    let result = find_outcome(&fixture.view, &CHAIN.get_receipts(1)[0].id);
    assert_eq!(result, Err(StorageError::ArchiveUnavailable));
    // The socket's buffers hold a few MiB.
    assert!(sent_chunks.try_iter().count() < MAX_SENT_MIB / 2);
}

#[test]
fn damaged_catalog_is_replaced_by_its_copy_or_from_the_archive() {
    let fixture = Fixture::create_pruned();
    damage_object(&fixture.node.build_path("archive-catalog"));
    let fixture = fixture.restart_node();
    fixture.check_history().unwrap();
    damage_object(&fixture.node.build_path("archive-catalog-copy"));
    let mut fixture = fixture.restart_node();
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn missing_credentials_are_an_error_that_repeats_no_secret() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let address = listener.local_addr().unwrap();
    let assert_error = |config: &ArchiveConfig, expected: &str| {
        let message = format!("{:#}", ArchiveListing::open(config, Hash::ZERO).err().unwrap());
        assert!(message.contains(expected) && !message.contains("test-secret"), "{message}");
    };
    assert_error(&build_s3_config(format!("http://id:test-secret@{address}"), directory.path()), "has a user");
    let config = build_s3_config(format!("http://{address}"), directory.path());
    for text in ["", "test-secret", "id test-secret token extra"] {
        fs::write(directory.path().join("credentials"), text).unwrap();
        assert_error(&config, "must hold ACCESS_KEY_ID and SECRET_ACCESS_KEY");
    }
    fs::remove_file(directory.path().join("credentials")).unwrap();
    assert_error(&config, "cannot read archive_store.s3.credentials_file");
}

#[test]
fn credentials_in_a_server_error_are_redacted() {
    let (directory, listener) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let config = build_s3_config(format!("http://{}", listener.local_addr().unwrap()), directory.path());
    let server = std::thread::spawn(move || {
        let (mut stream, body) = (listener.accept().unwrap().0, "denied test-key-id\ntest-secret");
        assert!(stream.read(&mut [0; 8192]).unwrap() > 0);
        write!(stream, "HTTP/1.1 403 Forbidden\r\nContent-Length: {}\r\n\r\n{body}", body.len()).unwrap();
        stream
    });
    let message = ArchiveListing::open(&config, Hash::ZERO).unwrap().find_last_height().unwrap_err().to_string();
    assert!(message.contains("denied [redacted] [redacted]") && !message.contains("test-"), "{message}");
    server.join().unwrap();
}

#[test]
fn test_bug_707_scrub_reports_each_damaged_object_of_a_released_volume_checkpoint_or_catalog() {
    let fixture = Fixture::create_pruned();
    let objects = ["blocks", "lists", "index", "checkpoints", "state", "catalogs"]
        .map(|kind| fixture.list_objects(kind))
        .concat();
    let find_error = || {
        let mut scrub = qledger_archive::ArchiveScrub::default();
        objects.iter().find_map(|_| scrub.run_step(&fixture.archive).err())
    };
    assert!(find_error().is_none());
    for path in objects.iter().filter(|path| !path.to_str().unwrap().contains("/000000000257-")) {
        damage_object(path);
        assert!(find_error().unwrap().to_string().contains(path.file_name().unwrap().to_str().unwrap()));
        damage_object(path);
    }
}

/// Puts an empty directory at the store's path, and returns the store's new path.
fn unmount_store(fixture: &Fixture) -> PathBuf {
    let moved_path = fixture.get_directory().with_extension("unmounted");
    fs::rename(fixture.get_directory(), &moved_path).and_then(|()| fs::create_dir(fixture.get_directory())).unwrap();
    moved_path
}

fn assert_store_is_refused(fixture: &mut Fixture) {
    let (objects, statistics) = (list_objects(&fixture.get_directory()), fixture.archive.get_statistics());
    let message = fixture.uploader.run_step().unwrap_err().to_string();
    assert!(message.contains("is not the store that this node wrote"), "{message}");
    assert_eq!((list_objects(&fixture.get_directory()), fixture.archive.get_statistics()), (objects, statistics));
}

#[test]
fn test_bug_3083_empty_mount_point_is_refused_after_every_step() {
    let mut fixture = Fixture::create(|_| {});
    while fixture.uploader.run_step().unwrap() {
        let moved_path = unmount_store(&fixture);
        assert_store_is_refused(&mut fixture);
        fs::remove_dir(fixture.get_directory()).and_then(|()| fs::rename(moved_path, fixture.get_directory())).unwrap();
    }
    fixture.prune_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_3083_outdated_copy_of_the_store_is_refused_until_it_is_complete() {
    let mut fixture = Fixture::create_pruned();
    let (old_directory, new_directory) = (fixture.get_directory(), fixture.node.root.path().join("copy"));
    let copy_objects = |is_selected: fn(&str) -> bool| {
        for path in list_objects(&old_directory).iter().filter(|path| is_selected(path.to_str().unwrap())) {
            let target_path = new_directory.join(path.strip_prefix(&old_directory).unwrap());
            fs::create_dir_all(target_path.parent().unwrap()).and_then(|()| fs::copy(path, target_path)).unwrap();
        }
    };
    copy_objects(|name| name.contains("/000000000001-"));
    fixture.config.directory = Some(new_directory.clone());
    let mut fixture = fixture.restart_node();
    assert_store_is_refused(&mut fixture);
    copy_objects(|_| true);
    fixture.upload_history();
    fixture.check_history().unwrap();
}

#[test]
fn test_bug_3090_verification_continues_after_each_outage_and_delays_no_upload() {
    let mut fixture = Fixture::create(|config| config.local_seconds = 9);
    while fixture.archive.list_heights().is_empty() {
        fixture.uploader.run_step().unwrap();
    }
    // The transfer of each pack then ends a step.
    let pack_bytes = fixture.list_objects("blocks").iter().map(|path| path.metadata().unwrap().len()).min().unwrap();
    (fixture.config.local_seconds, fixture.config.bytes_per_second) = (0, pack_bytes * 3);
    let mut fixture = fixture.restart_node();
    fixture.uploader.run_step().unwrap();
    let statistics = fixture.archive.get_statistics();
    assert_eq!((statistics.released_height, statistics.uploaded_height), (0, 192));
    // The volume has two packs, four lists and one index part, and each step verifies at least one.
    let is_released = (0..6).any(|_| {
        let moved_path = fixture.get_directory().with_extension("unmounted");
        fs::rename(fixture.get_directory(), &moved_path).unwrap();
        fixture.uploader.run_step().unwrap_err();
        fs::rename(moved_path, fixture.get_directory()).unwrap();
        fixture.uploader.run_step().unwrap();
        fixture.archive.get_statistics().released_height == 128
    });
    assert!(is_released);
}
