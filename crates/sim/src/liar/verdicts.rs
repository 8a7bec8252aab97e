//! Liars that misreport whether an epoch was troubled.

use tidemark_protocol::Message;
use tidemark_types::Cause;

use super::digests::{everyone, rewrite};
use super::kit::{Kit, Mail};

/// Says in heartbeats and digests that every epoch had this trouble, or none.
pub(super) fn feign(kit: &mut Kit, mail: &mut Mail, cause: Option<Cause>) {
    let slices = if cause.is_some() { 0 } else { u32::MAX };
    for letter in mail.iter_mut() {
        if let Message::Heartbeat(heartbeat) = &mut letter.message {
            for said in &mut heartbeat.attendance {
                (said.took, said.clear) = (slices, slices);
            }
        }
    }
    rewrite(kit, mail, everyone, |_, digest| digest.cause = cause);
}
