//! Stores and backups of other formats. The fleet's tests open those that real releases made.

use std::error::Error;
use std::fs;
use std::path::{Path, PathBuf};

use tallyproof_ledger::*;

use crate::rig::*;

fn contents(dir: &Path) -> Vec<(PathBuf, blake3::Hash)> {
    let hashed = |path: PathBuf| (path.clone(), blake3::hash(&fs::read(path).unwrap()));
    files_in(dir).into_iter().map(hashed).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_store_of_a_later_release_is_refused_and_left_as_it_was() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&[1]).await;
    let store = cluster.data_dir(1).join("ledger");
    test_hooks::mark_format(&store, FORMAT + 1);
    // Its files need not be any that this release can read.
    fs::write(store.join("0.jnl"), "something new").unwrap();
    let before = contents(&cluster.data_dir(1));
    let error = Ledger::open(cluster.config(1)).await.err().unwrap();
    assert!(error.source().unwrap().to_string().contains("from a later release"), "{error}");
    assert_eq!(contents(&cluster.data_dir(1)), before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_label_that_is_missing_or_damaged_is_written_again() {
    let mut cluster = Cluster::new(3).await;
    cluster.save(1, 0..2).await;
    cluster.stop(&[1, 2, 3]).await;
    let files = [1, 2, 3].map(|id| cluster.data_dir(id).join("ledger/format"));
    let label = fs::read_to_string(&files[0]).unwrap();
    fs::remove_file(&files[0]).unwrap();
    fs::write(&files[1], label.replacen(&FORMAT.to_string(), "99", 1)).unwrap();
    fs::write(&files[2], [0xff; 9]).unwrap();
    cluster.start(&[1, 2, 3]).await;
    cluster.assert_all_hold(0..2).await;
    assert!(files.iter().all(|file| fs::read_to_string(file).unwrap() == label));
}

#[test]
fn a_backup_of_a_later_release_is_refused_by_name() {
    let cluster = Cluster::stopped(3);
    let backup = cluster.dir.path().join("backup");
    fs::write(&backup, format!("tallyproof backup {}\nsomething new", FORMAT + 10)).unwrap();
    let refusal = restore(&backup, &cluster.data_dir(1), &cluster.addresses).unwrap_err();
    assert!(matches!(refusal, BackupError::Newer { source, .. } if source == Newer(FORMAT + 10)));
    assert_eq!(files_in(&cluster.data_dir(1)), [] as [PathBuf; 0]);
}
