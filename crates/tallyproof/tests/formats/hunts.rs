use tallyproof_hunting::calls_end::End;
use tallyproof_hunting::report::Reasons;
use tallyproof_hunts::{Batch, Hosts, Revised};

use crate::examples::Examples;
use crate::samples::Samples;

fn examples() -> Examples {
    Examples::default().given(Hosts::from([3, 70_000])).given(1_800_000_000_i64)
}

/// A hunt's other rows are a bitmap of hosts, a host's name, a hunt's ID, or JSON that only gains fields.
#[test]
fn a_hunts_stored_rows_change_only_with_their_versions() {
    let (examples, mut samples) = (examples(), Samples::default());
    for (name, batch) in examples.of::<Batch>() {
        samples.postcard(format!("batch v2: {name}"), &batch);
    }
    for (name, reasons) in examples.of::<Reasons>() {
        samples.postcard(format!("pending hosts v1: {name}"), &reasons);
    }
    for (name, end) in examples.of::<End>() {
        samples.json(format!("end of calls v1: {name}"), &end);
    }
    samples.json("a definition's revision v1", &examples.one::<Revised>());
    samples.assert_are_those_in("stored-hunts.txt");
}

/// Release 0.3.0 wrote version 1, and its archive has some. It reads as much of version 2.
#[test]
fn a_batch_of_version_1_is_the_start_of_one_of_version_2() {
    let batch: Batch = examples().one();
    assert!(batch.followed.revised.is_some() && batch.oldest_believed.is_some());
    let added = (&batch.followed, batch.oldest_believed, &batch.too_old, &batch.ruled_out);
    let added = postcard::to_stdvec(&added).unwrap();
    let whole = postcard::to_stdvec(&batch).unwrap();
    let old: Batch = postcard::from_bytes(whole.strip_suffix(&added[..]).unwrap()).unwrap();
    let (followed, oldest_believed, too_old, ruled_out) = Default::default();
    let expected = Batch { followed, oldest_believed, too_old, ruled_out, ..batch };
    assert_eq!(format!("{old:?}"), format!("{expected:?}"));
}
