//! Carries many clients' bundles to the validator in one request.

use std::sync::Arc;
use std::time::Duration;

use axum::body::Bytes;
use axum::http::header::CONTENT_TYPE;
use axum::http::{Request, Response};
use futures_util::future::BoxFuture;
use prometheus_client::metrics::counter::Counter;
use tidemark_admission::{Answer, Sign};
use tidemark_client::Carrier;
use tidemark_http::{RETRY_MS, Result, Strain};
use tidemark_protocol::Tuning;
use tidemark_types::api::{
    BINARY, CROWD_HEADER, KEEP_FIRST_HEADER, MAX_SUBMISSIONS, PREFER_SIGNED_REFUSALS,
    SignedRefusal, SubmitRequest, WAIT_HEADER,
};
use tidemark_types::{BusyReason, Submission, ValidatorSet, bundles, encode, spacer};
use tokio::time::timeout;

use crate::contact::{Contact, successful, unreachable};
use crate::upstream::VoteLink;

/// What a client's request says of how it is to be served.
#[derive(Clone, Copy)]
pub struct Terms {
    pub sole: bool,
    pub crowd: ValidatorSet,
    pub wait_ms: Option<u64>,
    pub keeps_first: bool,
}

/// One client's bundle.
pub struct Part {
    pub bundle: Vec<Submission>,
    pub terms: Terms,
    /// Whether its signature is known to be its own. If not, it may be a neighbour's.
    pub is_genuine: bool,
}

#[derive(Clone)]
pub struct VoteCarrier {
    pub contact: Arc<Contact>,
    pub link: VoteLink,
    /// Where to note that votes never reached the validator, if they are timely. Only a key can make those.
    pub strain: Option<Arc<Strain>>,
    pub requests: Counter,
}

impl Carrier for VoteCarrier {
    type Part = Part;
    type Answer = Vec<Answer>;

    const ROOM: usize = MAX_SUBMISSIONS;

    /// That leaves room for a [`spacer`].
    fn size(part: &Part) -> usize {
        part.bundle.len() + usize::from(!part.is_genuine)
    }

    fn send(&self, parts: Vec<Part>) -> BoxFuture<'static, Option<Vec<Vec<Answer>>>> {
        let this = self.clone();
        Box::pin(async move {
            let (submissions, starts) = join(&parts);
            let answers = match this.ask(&parts, &submissions).await {
                Ok(answers) => answers,
                Err(error) => vec![Err(error.0.refusal()?); submissions.len()],
            };
            let cut =
                |(part, start): (&Part, usize)| answers[start..][..part.bundle.len()].to_vec();
            Some(parts.iter().zip(starts).map(cut).collect())
        })
    }

    /// The validator would count a cancelled request as waste, against all who share the connection.
    fn cancels(&self) -> bool {
        false
    }
}

impl VoteCarrier {
    async fn ask(&self, parts: &[Part], submissions: &[Submission]) -> Result<Vec<Answer>> {
        let reply = self.deliver(request(parts, submissions)).await;
        if let (Err(_), Some(strain)) = (&reply, &self.strain) {
            strain.note(Sign::Full);
        }
        let reply = SignedRefusal::after_reply(successful(&reply?)?);
        let (reply, refusals) = reply.map_err(|_| unreachable())?;
        if !refusals.is_empty() {
            *self.contact.refusals.lock() = refusals;
        }
        Ok(reply.into_answers(submissions).map_err(|_| unreachable())?)
    }

    async fn deliver(&self, request: Request<Bytes>) -> Result<Response<Bytes>> {
        let place = self.link.places.try_acquire();
        let _place = place.map_err(|_| BusyReason::QueueFull.retry_after(RETRY_MS))?;
        self.requests.inc();
        // The validator answers every request by its own deadline.
        let longest = Duration::from_millis(Tuning::default().request_ms + RETRY_MS);
        let reply = self.contact.send(&self.link.server, request);
        let reply = timeout(longest, self.contact.unless_lost(reply)).await;
        reply.map_err(|_| unreachable())?
    }
}

/// The parts' submissions in one list, and where each part starts. Neighbours with one signature might
/// be read as one bundle, so that a forger could spoil the other's. A spacer keeps them apart.
fn join(parts: &[Part]) -> (Vec<Submission>, Vec<usize>) {
    let (mut submissions, mut starts) = (Vec::<Submission>::new(), Vec::new());
    for part in parts {
        let (last, next) = (&submissions[*starts.last().unwrap_or(&0)..], &part.bundle);
        if !part.is_genuine && bundles(&[last, &next[..1]].concat()).count() == 1 {
            submissions.extend(last.last().and_then(|it| spacer(it, &next[0])));
        }
        starts.push(submissions.len());
        submissions.extend(&part.bundle);
    }
    (submissions, starts)
}

/// The parts have about the same terms. The shortest wait is stated, so that none queues past its own.
fn request(parts: &[Part], submissions: &[Submission]) -> Request<Bytes> {
    let Terms { sole, crowd, .. } = parts[0].terms;
    let mut request = Request::post("/v1/submissions").header(CONTENT_TYPE, BINARY);
    request = request.header(PREFER_SIGNED_REFUSALS.0, PREFER_SIGNED_REFUSALS.1);
    if let Some(wait_ms) = parts.iter().filter_map(|it| it.terms.wait_ms).min() {
        request = request.header(WAIT_HEADER, wait_ms);
    }
    if parts[0].terms.keeps_first {
        request = request.header(KEEP_FIRST_HEADER, 1);
    }
    if !crowd.is_empty() {
        let indexes = Vec::from_iter(crowd.iter().map(|it| it.0.to_string()));
        request = request.header(CROWD_HEADER, indexes.join(","));
    }
    let submissions = submissions.to_vec();
    let request = request.body(encode(&SubmitRequest { submissions, sole }).into());
    request.expect("its parts are constants and numbers")
}

#[cfg(test)]
mod tests {
    use tidemark_client::Gatherer;
    use tidemark_types::api::CompactReply;
    use tidemark_types::{
        Claim, Epoch, Hash, ProjectId, RefusalCode, Signature, SubmitterId, decode,
    };

    use super::*;
    use crate::upstream::Validator;
    use crate::upstream::tests::{serving, silent_validator};

    /// All of these have one signature, one submitter and one epoch.
    fn part(project: u32, wait_ms: Option<u64>) -> Part {
        let claim = Claim {
            project: ProjectId(project),
            epoch: Epoch(1),
            submitter: SubmitterId(0),
            hash: Hash::ZERO,
        };
        let signature = Signature([0; 64]);
        Part {
            bundle: vec![Submission { claim, signature }],
            terms: Terms {
                sole: true,
                crowd: ValidatorSet::EMPTY,
                wait_ms,
                keeps_first: false,
            },
            is_genuine: false,
        }
    }

    fn carrier(validator: &Validator, strain: &Arc<Strain>) -> VoteCarrier {
        VoteCarrier {
            contact: validator.contact.clone(),
            link: validator.timely_votes.clone(),
            strain: Some(strain.clone()),
            requests: Counter::default(),
        }
    }

    #[test]
    fn a_request_states_the_shortest_of_its_parts_waits_or_none_if_they_state_none() {
        let stated = |waits: [_; 2]| {
            let request = request(&waits.map(|it| part(0, it)), &[]);
            request.headers().get(WAIT_HEADER).cloned()
        };
        assert_eq!(stated([Some(4500), Some(4100)]), Some(4100.into()));
        assert_eq!(stated([None, None]), None);
    }

    #[test]
    fn two_clients_items_with_one_signature_are_not_read_as_one_bundle() {
        let (submissions, starts) = join(&[part(0, None), part(1, None)]);
        assert_eq!((bundles(&submissions).count(), starts), (3, vec![0, 2]));
    }

    #[tokio::test]
    async fn timely_votes_that_find_no_place_are_busy_and_the_validator_hears_of_it() {
        let ((validator, _arrivals), strain) = (silent_validator(), Arc::default());
        let places = &validator.timely_votes.places;
        places.forget_permits(places.available_permits());
        let answers = carrier(&validator, &strain).send(vec![part(0, None)]).await;
        assert_eq!(
            answers.unwrap()[0][0].as_ref().unwrap_err().code,
            RefusalCode::Busy
        );
        assert!(matches!(strain.last(), [_, Some((_, Sign::Full))]));
    }

    // Open bug: journal/bugs/gateways/one-vote-holds-up-its-neighbours.md
    #[tokio::test]
    #[should_panic(expected = "a vote waits for its neighbour")]
    async fn a_vote_that_the_validator_is_slow_to_answer_holds_up_no_other() {
        // Like a real one, this validator replies once it has answered a whole request.
        let reply = async |body: Bytes| {
            let SubmitRequest { submissions, .. } = decode(&body).unwrap();
            if submissions
                .iter()
                .any(|it| it.claim.project == ProjectId(1))
            {
                std::future::pending::<()>().await;
            }
            let answers = vec![Err(RefusalCode::OverQuota.into()); submissions.len()];
            encode(&CompactReply::new(&submissions, answers))
        };
        let server = serving(axum::Router::new().fallback(reply).into());
        let (validator, strain) = (Validator::at(server.given_url()).unwrap(), Arc::default());
        let queues = Gatherer::default();
        let send = |project| queues.send((), part(project, None), || carrier(&validator, &strain));
        let code = |answers: Option<Vec<Answer>>| answers.unwrap()[0].clone().unwrap_err().code;
        assert_eq!(code(send(0).await), RefusalCode::OverQuota);
        let (prompt, _) = tokio::join!(send(0), send(1));
        let is_answered = code(prompt) == RefusalCode::OverQuota;
        assert!(is_answered, "a vote waits for its neighbour");
    }

    #[tokio::test]
    async fn votes_that_a_live_validator_never_answers_are_refused_at_its_own_deadline() {
        let ((validator, mut arrivals), strain) = (silent_validator(), Arc::default());
        let answers = tokio::spawn(carrier(&validator, &strain).send(vec![part(0, None)]));
        arrivals.recv().await.unwrap();
        tokio::time::pause();
        let longest = Duration::from_millis(Tuning::default().request_ms + 2 * RETRY_MS);
        let answers = timeout(longest, answers).await.unwrap().unwrap();
        let refusal = answers.unwrap()[0][0].clone().unwrap_err();
        assert_eq!(refusal.code, RefusalCode::Recovering);
    }
}
