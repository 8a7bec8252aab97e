//! The formats that a release speaks and stores. Releases that do not [speak alike](speak_alike) must
//! take over together, by an [upgrade](crate::upgrade).

/// The format of the framing and of the packets between peers. Raise the number with any change to
/// either.
pub const PEER_FORMAT: &str = "tidemark/10";

/// The format of a validator's or an observer's data folder. Raise the number with any new kind of
/// record or file, and any change of encoding.
/// `crates/tidemark/tests/stored` notices the encodings.
///
/// A validator may go back to the release before, until its upgrade to this one is complete. So
/// while its folder has an earlier label, it must write nothing that that release would misread.
pub const FORMAT: &str = "validator 7";
/// The formats that hold nothing which [`FORMAT`] does not.
pub const EARLIER_FORMATS: &[&str] = &["validator 3", "validator 4", "validator 5", "validator 6"];

/// Both formats, as a status names them.
pub fn formats() -> String {
    format!("{PEER_FORMAT}, {FORMAT}")
}

/// Whether two releases can be each other's peers, given their [`formats`]. What a validator stores
/// is no concern of the others.
pub fn speak_alike(ours: &str, theirs: &str) -> bool {
    between_peers(ours) == between_peers(theirs)
}

/// Whether a release with these [`formats`] is from before `tidemark/10`, and so knows no troubled epochs. A
/// validator that may go back to one is [on trial](tidemark_protocol::Tuning::is_on_trial).
pub fn has_earlier_rules(formats: &str) -> bool {
    is_before(formats, 10)
}

/// Whether a release with these formats is older than the last, so that no validator may run this one
/// and then go back to it.
pub fn is_too_old(formats: &str) -> bool {
    is_before(formats, 9)
}

fn is_before(formats: &str, peer_format: u32) -> bool {
    let number = between_peers(formats).strip_prefix("tidemark/");
    number.is_some_and(|it| it.parse().is_ok_and(|it: u32| it < peer_format))
}

/// The one of these [`formats`] that peers speak.
pub fn between_peers(formats: &str) -> &str {
    formats.split_once(',').map_or(formats, |it| it.0)
}
