//! A liar with a real key, among three honest validators that serve clients and restart.
//!
//! Whatever it sends, they must not panic, spin, grow or blame each other, must finalize the same
//! batches soon, and must honour every receipt.

#![no_main]

use std::sync::Arc;

use arbitrary::Arbitrary;
use libfuzzer_sys::fuzz_target;
use tidemark_fuzz::mesh::Mesh;
use tidemark_fuzz::network::{GENESIS, KEYS, submission};
use tidemark_fuzz::{HEAP, sow};
use tidemark_protocol::subset::Hint;
use tidemark_protocol::{Cover, Cursor, Digest, Input, Message, Packet, Pull, Push, Tip};
use tidemark_types::{
    Ack, Certificate, Epoch, FinalBatch, Hash, Height, News, Parcel, ParcelHeader, Receipt,
    SecretKey, ValidatorId, ValidatorSet, decode, encode, merkle,
};

/// It also runs a real validator under its key, so that it can be taken seriously.
const LIAR: ValidatorId = ValidatorId(3);
const MOVES: usize = 32;
/// The most that a run may add to the heap, the mesh's own record of it included.
const GROWTH: usize = 16 << 20;

/// A `to` is a bitmap of validators. Earlier things are counted from the latest.
#[derive(Arbitrary, Debug)]
enum Move {
    Wait(u8),
    /// Waits until a few ticks after the next cutoff, while digests are being sealed.
    Cutoff(u8),
    Submit {
        to: u8,
        late: bool,
        numbers: Vec<u8>,
    },
    Restart(u8),
    /// Silences the liar's real validator, or lets it speak again.
    Gag(bool),
    /// Sends a packet that anyone has sent, with some bytes changed and its own parts signed again.
    Mangle {
        to: u8,
        packet: u8,
        edits: Vec<(u16, u8)>,
    },
    /// Asks for whatever is at a place, and answers for it unasked.
    Ask {
        to: u8,
        lane: u8,
        height: u8,
        tip: Option<u8>,
    },
    /// Answers for history unasked, with a real batch or a doctored copy, and says that it has none.
    Tell {
        to: u8,
        batch: u8,
        edits: Vec<(u16, u8)>,
    },
    Parcel {
        to: u8,
        ahead: u8,
        after: Option<u8>,
        numbers: Vec<u8>,
        closes: bool,
    },
    Digest {
        to: u8,
        ahead: u8,
        tips: [Option<(u8, i8)>; 4],
        clock: u64,
    },
    /// Says that it holds so much of every lane, which may start a haul.
    Boast {
        to: u8,
        size: u32,
    },
    /// Vouches for digests, and says what its disk has kept.
    Vouch {
        to: u8,
        ahead: u8,
        owners: Vec<(u8, u8)>,
    },
    /// Answers a pull that anyone has sent, with parcels and a certificate that need not suit it.
    Cover {
        to: u8,
        pull: u8,
        parcel: u8,
        between: Vec<u8>,
        certified: u8,
    },
}

struct Liar {
    mesh: Mesh,
    /// The parcels that it has made up.
    forged: Vec<Arc<Parcel>>,
}

impl Liar {
    fn play(&mut self, play: Move) {
        let epoch = self.mesh.epoch();
        match play {
            Move::Wait(ticks) => (0..ticks % 32).for_each(|_| self.mesh.tick()),
            Move::Cutoff(ticks) => {
                while self.mesh.epoch() == epoch {
                    self.mesh.tick();
                }
                (0..ticks % 16).for_each(|_| self.mesh.tick());
            }
            Move::Ask {
                to,
                lane,
                height,
                tip,
            } => {
                let (lane, from) = (ValidatorId(lane % 6), Height((height % 8).into()));
                let header = tip.and_then(|back| latest(&self.headers(lane), back).copied());
                let hash = header.map(|header| header.hash());
                let tip = hash.map(|hash| Tip { height: from, hash });
                let pull = Box::new(Pull {
                    epoch,
                    lane,
                    tip,
                    from,
                });
                let messages = vec![
                    Message::Pull(pull.clone()),
                    Message::Pulled(pull, self.forged.last().cloned().into_iter().collect()),
                    Message::Pushed(Cursor {
                        epoch,
                        rewinds: 0,
                        height: from,
                    }),
                    Message::Rewind(Cursor {
                        epoch,
                        rewinds: 0,
                        height: from,
                    }),
                    Message::AskAck(epoch, from),
                    Message::AskQuorum(epoch, from),
                    Message::AskDigest(epoch, hash.unwrap_or(Hash::ZERO)),
                    Message::AskBatches(epoch.minus(from.0)),
                ];
                self.send(
                    to,
                    Packet {
                        position: None,
                        messages,
                    },
                );
            }
            Move::Submit { to, late, numbers } => {
                let sign = |number| submission(epoch.minus(late.into()), number);
                self.mesh
                    .submit(ValidatorId(to % 4), numbers.into_iter().map(sign).collect());
            }
            Move::Boast { to, size } => {
                let beat = self.said(0, |it| match it {
                    Message::Heartbeat(beat) => Some(beat.clone()),
                    _ => None,
                });
                let mut beat = beat.unwrap();
                for holding in &mut beat.holdings {
                    holding.sizes.fill(size);
                    holding.valid.fill(Height(size));
                }
                self.say(to, Message::Heartbeat(beat));
            }
            Move::Vouch { to, ahead, owners } => {
                let epoch = epoch.plus((ahead % 3).into()).minus(1);
                let vouch = |&(owner, back): &(u8, u8)| {
                    let hash = self.said(back, |it| match it {
                        Message::Digest(signed) => Some(signed.digest.hash()),
                        _ => None,
                    });
                    (ValidatorId(owner), hash.unwrap_or(Hash::ZERO))
                };
                let vouches = Vec::from_iter(owners.iter().map(vouch));
                let tip = |&(owner, hash): &(ValidatorId, Hash)| {
                    let height = Height(owner.0.into());
                    Some(Tip { height, hash })
                };
                self.say(to, Message::Kept(epoch, vouches.iter().map(tip).collect()));
                self.say(to, Message::Vouch(epoch, vouches));
            }
            Move::Cover {
                to,
                pull,
                parcel,
                between,
                certified,
            } => {
                let pull = self.said(pull, |it| match it {
                    Message::Pull(pull) => Some(pull.clone()),
                    _ => None,
                });
                let Some(pull) = pull else { return };
                let pushed = self.said(parcel, |it| it.parcels().first().cloned());
                let own = latest(&self.forged, parcel).filter(|_| pull.lane == LIAR);
                let parcels = Vec::from_iter(own.cloned().or(pushed));
                let all = self.headers(pull.lane);
                let headers = between.iter().filter_map(|it| latest(&all, *it).copied());
                let headers = Vec::from_iter(headers);
                let last = headers.last().or(parcels.first().map(|it| it.header()));
                let acks = match latest(&self.mesh.receipts, certified) {
                    Some(Receipt::Acked { parcel, .. }) => parcel.acks.clone(),
                    _ => return,
                };
                let parcel = last.map_or(Hash::ZERO, ParcelHeader::hash);
                let cover = Cover {
                    headers,
                    certificate: Certificate { parcel, acks },
                };
                self.say(to, Message::Covered(pull, parcels, Box::new(cover)));
            }
            Move::Restart(validator) => self.mesh.restart(ValidatorId(validator % 4)),
            Move::Gag(on) => self.mesh.gagged = on.then_some(LIAR).into_iter().collect(),
            Move::Mangle { to, packet, edits } => {
                let bytes = edited(encode(latest(&self.mesh.packets, packet).unwrap()), edits);
                if let Ok(packet) = decode(&bytes) {
                    self.send(to, packet);
                }
            }
            Move::Tell { to, batch, edits } => {
                if let Some(batch) = latest(&self.mesh.stores[0].archive, batch).cloned() {
                    let bytes = edited(batch.to_bytes(), edits);
                    let news = News {
                        handovers: Vec::new(),
                        latest: FinalBatch::outline(&bytes).ok().map(|it| it.0.into()),
                    };
                    self.say(to, Message::News(news.into()));
                    self.say(to, Message::Batches(vec![bytes]));
                    self.say(
                        to,
                        Message::NoBatches(batch.epoch().next(), Some(batch.epoch())),
                    );
                }
            }
            Move::Parcel {
                to,
                ahead,
                after,
                numbers,
                closes,
            } => {
                let parent = after.and_then(|back| latest(&self.headers(LIAR), back).copied());
                let epoch = parent.map_or(epoch.plus((ahead % 3).into()).minus(1), |parent| {
                    parent.epoch
                });
                let submissions: Vec<_> = numbers.iter().map(|&n| submission(epoch, n)).collect();
                let header = ParcelHeader {
                    epoch,
                    lane: LIAR,
                    height: Height(parent.map_or(0, |parent| parent.height.0 + 1)),
                    previous: parent.map_or(Hash::ZERO, |parent| parent.hash()),
                    count: submissions.len() as u32,
                    root: merkle::Tree::new(&submissions).root(),
                    shown: None,
                    closes,
                };
                let signed = header.sign(&GENESIS, &KEYS[LIAR.index()]);
                let parcel = Arc::new(Parcel {
                    signed,
                    shown: None,
                    submissions: submissions.into(),
                });
                self.forged.push(parcel.clone());
                self.say(
                    to,
                    Message::Parcel(
                        parcel,
                        Push {
                            rewinds: 0,
                            check: to % 32 < 16,
                        },
                    ),
                );
            }
            Move::Digest {
                to,
                ahead,
                tips,
                clock,
            } => {
                let tip = |(lane, tip): (ValidatorId, Option<(u8, i8)>)| {
                    let (back, error) = tip?;
                    let header = *latest(&self.headers(lane), back)?;
                    let height = header.height.0.saturating_add_signed((error / 64).into());
                    Some(Tip {
                        height: Height(height),
                        hash: header.hash(),
                    })
                };
                let digest = Digest {
                    proposal: None,
                    handover: None,
                    epoch: epoch.plus((ahead % 3).into()).minus(1),
                    owner: LIAR,
                    tips: GENESIS.committee().members().zip(tips).map(tip).collect(),
                    clock: Epoch(clock),
                    hint: Hint {
                        favourite: Some(ValidatorId(clock as u8 % 8)),
                        lag_ms: (clock >> 8) as u32,
                        distance_ms: (clock >> 32) as u32,
                    },
                    evidence: Vec::new(),
                    redeemed: Vec::new(),
                    cause: None,
                    width: None,
                };
                self.say(
                    to,
                    Message::Digest(Arc::new(digest.sign(&GENESIS, &KEYS[LIAR.index()]))),
                );
            }
        }
    }

    /// A part of one of the latest messages that have such a part.
    fn said<T: Clone>(&self, back: u8, part: impl Fn(&Message) -> Option<T>) -> Option<T> {
        let messages = self.mesh.packets.iter().flat_map(|packet| &packet.messages);
        latest(&Vec::from_iter(messages.filter_map(part)), back).cloned()
    }

    /// Every header seen or forged in a lane.
    fn headers(&self, lane: ValidatorId) -> Vec<ParcelHeader> {
        let messages = self.mesh.packets.iter().flat_map(|packet| &packet.messages);
        let parcels = messages.flat_map(Message::parcels).chain(&self.forged);
        parcels
            .map(|parcel| *parcel.header())
            .filter(|header| header.lane == lane)
            .collect()
    }

    /// Whether the liar has the acks to give receipts for a parcel.
    fn can_certify(&self, parcel: &Parcel) -> bool {
        let header = parcel.header();
        let says = |key: &SecretKey, valid| {
            let ack = Ack::sign(&GENESIS, key, header.hash(), valid);
            let ack = Message::Ack(header.epoch, header.height, ack);
            self.mesh
                .packets
                .iter()
                .any(|packet| packet.messages.contains(&ack))
        };
        let honest = &KEYS[..LIAR.index()];
        let ackers = honest
            .iter()
            .filter(|key| says(key, true) || says(key, false));
        ackers.count() + 1 >= GENESIS.committee().quorum()
            && honest.iter().any(|key| says(key, true))
    }

    fn say(&mut self, to: u8, message: Message) {
        self.send(
            to,
            Packet {
                position: None,
                messages: vec![message],
            },
        );
    }

    fn send(&mut self, to: u8, mut packet: Packet) {
        let key = &KEYS[LIAR.index()];
        for message in &mut packet.messages {
            match message {
                Message::Parcel(parcel, _) if parcel.header().lane == LIAR => {
                    Arc::make_mut(parcel).signed = parcel.header().sign(&GENESIS, key);
                }
                Message::Digest(signed) if signed.digest.owner == LIAR => {
                    *signed = Arc::new(signed.digest.clone().sign(&GENESIS, key));
                }
                _ => {}
            }
        }
        for peer in (ValidatorSet(to.into()) & GENESIS.committee().everyone()).iter() {
            self.mesh.give(peer, Input::Packet(LIAR, packet.clone()));
        }
    }
}

fn edited(mut bytes: Vec<u8>, edits: Vec<(u16, u8)>) -> Vec<u8> {
    let size = bytes.len();
    for (at, byte) in edits {
        bytes[usize::from(at) % size] = byte;
    }
    bytes
}

fn latest<T>(items: &[T], back: u8) -> Option<&T> {
    items.iter().rev().cycle().nth(back.into())
}

fuzz_target!(init: sow("validator", seeds()), |bytes: &[u8]| check(bytes));

fn check(bytes: &[u8]) {
    let mut liar = Liar {
        mesh: Mesh::serving(),
        forged: Vec::new(),
    };
    let before = HEAP.allocated();
    let mut input = arbitrary::Unstructured::new(bytes);
    for _ in 0..MOVES {
        if !input.is_empty() {
            liar.play(input.arbitrary().unwrap());
        }
    }
    liar.mesh.finish(liar.mesh.epoch());
    let mesh = &liar.mesh;
    assert!(HEAP.allocated() < before + GROWTH);

    let honest = &mesh.stores[..LIAR.index()];
    let archive = honest
        .iter()
        .map(|store| &store.archive)
        .max_by_key(|it| it.len())
        .unwrap();
    for (store, blamed) in honest.iter().zip(mesh.blamed) {
        assert!(blamed.is_subset(ValidatorSet::of(LIAR)));
        assert!(
            store
                .archive
                .iter()
                .zip(archive)
                .all(|(a, b)| a.header() == b.header())
        );
    }
    let mut promises: Vec<_> = mesh
        .receipts
        .iter()
        .map(|it| (*it.claim(), it.deadline()))
        .collect();
    for parcel in liar.forged.iter().filter(|parcel| liar.can_certify(parcel)) {
        promises.extend(
            parcel
                .submissions
                .iter()
                .map(|it| (it.claim, parcel.header().epoch)),
        );
    }
    for (claim, deadline) in promises {
        if let Some(in_time) = archive.get(..=deadline.0 as usize) {
            assert_eq!(in_time.iter().filter(|it| it.lists(&claim)).count(), 1);
        }
    }
}

/// Any bytes are a list of moves, so noise is as good a seed as any.
fn seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..16).map(|seed| {
        (0..16)
            .flat_map(|block| Hash::of(&[seed, block]).0)
            .collect()
    })
}
