//! A liar that tries to decide the epochs of an outage, and to void the others.

use super::digests::{everyone, rewrite};
use super::kit::{Kit, Mail};
use super::{bait, lanes};

pub(super) fn backdate(kit: &mut Kit, mail: &mut Mail) {
    let backdated = |kit: &Kit, epoch| {
        let votes = vec![bait::piece(kit, epoch, 0)];
        lanes::pack(kit, lanes::lone_close(epoch, kit.me), None, votes)
    };
    lanes::replace_parcels(kit, mail, everyone, |kit, real| {
        let epoch = real.header().epoch;
        match *real.header() == lanes::lone_close(epoch, kit.me) {
            true => vec![backdated(kit, epoch)],
            false => vec![real.clone()],
        }
    });
    rewrite(kit, mail, everyone, |kit, digest| {
        if let Some(tip) = &mut digest.tips[kit.me.index()]
            && tip.hash == lanes::lone_close(digest.epoch, kit.me).hash()
        {
            tip.hash = backdated(kit, digest.epoch).header().hash();
        }
        match digest.is_missed() {
            true => digest.hint.favourite = None,
            false => digest.set_missed(),
        }
    });
}
