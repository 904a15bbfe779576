use std::sync::Arc;

use openraft::StorageError;
use openraft::testing::log::{StoreBuilder, Suite};
use tempfile::TempDir;

use super::*;
use crate::consensus::Types;

struct Fresh;

impl StoreBuilder<Types, Log, Machine, TempDir> for Fresh {
    async fn build(&self) -> Result<(TempDir, Log, Machine), StorageError<Types>> {
        let (dir, store) = fresh();
        Ok((dir, Log::start(store.clone()), Machine(store)))
    }
}

fn fresh() -> (TempDir, Arc<Store>) {
    let dir = TempDir::new().unwrap();
    let store = Store::open(dir.path(), Arc::default()).unwrap();
    (dir, store)
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_passes_openrafts_storage_suite() {
    Suite::test_all(Fresh).await.unwrap();
}
