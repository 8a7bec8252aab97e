//! A data folder's label rises with its format.
//!
//! If a fingerprint below has changed, a program that has been released would open the folder and
//! then fail to read it. Raise the label's number, have the folders of the old format upgraded, and
//! put both the new label and the new fingerprint here.
//!
//! A fingerprint does not see two fields of one size change places, nor an encoding that is written by
//! hand, nor a new file. `tests/releases` looks for those.

mod shape;

use shape::shape;
use tidemark_protocol::Record;
use tidemark_types::api::{Deposit, Offer, Rival};
use tidemark_types::{Handover, Hash, Parcel, SignedAmendment};

/// The fingerprint of a folder that holds these, besides batches, amendments and handovers.
fn fingerprint(own: &[Vec<u8>]) -> String {
    let common = [
        shape::<Offer>(),
        shape::<SignedAmendment>(),
        shape::<Handover>(),
    ];
    Hash::tagged("shapes", &(common, own)).to_string()[..16].into()
}

#[test]
fn a_validators_label_rises_with_its_encodings() {
    assert_eq!(
        (tidemark_node::FORMAT, &*fingerprint(&[shape::<Record>()])),
        ("validator 7", "c4bee0aaf979e937")
    );
}

#[test]
fn the_anchor_logs_label_rises_with_its_encodings() {
    assert_eq!(
        (
            tidemark_anchor::FORMAT,
            &*fingerprint(&[shape::<Rival>(), shape::<Parcel>(), shape::<Deposit>()])
        ),
        ("anchor log 5", "dc050018b6edf65d")
    );
}

#[test]
fn a_new_variant_or_field_is_noticed_deep_inside_a_record() {
    #[derive(borsh::BorshDeserialize)]
    enum Two {
        A,
        B,
    }
    #[derive(borsh::BorshDeserialize)]
    enum Three {
        A,
        B,
        C,
    }
    type Deep<T> = (u8, Option<Vec<(Hash, Option<Vec<T>>)>>);
    assert_ne!(shape::<Deep<Two>>(), shape::<Deep<Three>>());
    assert_ne!(shape::<Deep<Two>>(), shape::<Deep<(Two, u8)>>());
}
