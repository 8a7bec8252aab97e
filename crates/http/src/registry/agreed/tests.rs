use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use tidemark_types::{Hash, ProjectId, encode};

use super::*;

/// A searcher over made-up batches, which counts its reads.
struct Archive {
    searcher: Arc<Searcher>,
    contents: fn(Epoch) -> Result<Contents>,
    reads: Arc<AtomicU64>,
}

impl Archive {
    fn new(contents: fn(Epoch) -> Result<Contents>) -> Self {
        let (pool, index, reads) = (Pool::new(1), Mutex::default(), Arc::default());
        let searcher = Arc::new(Searcher { pool, index });
        Self {
            searcher,
            contents,
            reads,
        }
    }

    async fn last(
        &self,
        project: u32,
        backers: u32,
        epochs: Range<u64>,
    ) -> std::result::Result<Option<u64>, Problem> {
        self.last_of((project, false), backers, epochs).await
    }

    async fn last_of(
        &self,
        (project, withheld): (u32, bool),
        backers: u32,
        epochs: Range<u64>,
    ) -> std::result::Result<Option<u64>, Problem> {
        let (project, epochs) = (ProjectId(project), Epoch(epochs.start)..Epoch(epochs.end));
        let (contents, reads) = (self.contents, self.reads.clone());
        let read = move |epoch| {
            reads.fetch_add(1, Relaxed);
            contents(epoch)
        };
        let account = Account::stranger([127, 0, 0, 1].into());
        let question = Question {
            project,
            backers,
            epochs,
            withheld,
        };
        let found = self.searcher.search(&account, &question, read).await;
        found.map(|last| last.map(|it| it.0)).map_err(|it| it.0)
    }

    fn take_reads(&self) -> u64 {
        self.reads.swap(0, Relaxed)
    }
}

fn result(project: u32, backers: u32, is_agreed: bool) -> ProjectResult {
    ProjectResult {
        project: ProjectId(project),
        hash: is_agreed.then_some(Hash::ZERO),
        backers,
        submitters: 2 * backers - u32::from(is_agreed),
    }
}

#[tokio::test]
async fn every_answer_is_that_of_a_plain_search_as_the_history_grows() {
    fn results(epoch: u64) -> Vec<ProjectResult> {
        let draw = |project: u32| {
            let [voted, agreed, backers, ..] =
                Hash::of(&encode(&(epoch, project))).0.map(u32::from);
            (voted < 256 >> (2 * project)).then(|| result(project, 1 + backers % 12, agreed > 60))
        };
        (0..5).filter_map(draw).collect()
    }
    let archive = Archive::new(|epoch| Ok((results(epoch.0), 0)));
    let mut next = 0;
    for step in 0..1500u32 {
        let [project, backers, growth, age, ..] = Hash::of(&encode(&step)).0.map(u32::from);
        // The first questions are easy, so they leave more runs than are remembered.
        let (project, backers) = if step < 1000 {
            (0, 1)
        } else {
            (project % 6, 1 + backers % 13)
        };
        next += u64::from(growth % 8);
        let epochs = if age % 2 == 0 {
            0..next
        } else {
            (next + 9).saturating_sub(age.into())..next
        };
        let will_do = |it: &ProjectResult| it.project.0 == project && it.is_agreed_by(backers);
        let expected = epochs.clone().rfind(|&it| results(it).iter().any(will_do));
        assert_eq!(
            archive.last(project, backers, epochs).await,
            Ok(expected),
            "step {step}"
        );
    }
}

#[tokio::test]
async fn quiet_epochs_are_read_once_for_all_questions_and_only_if_one_needs_them() {
    let archive = Archive::new(|epoch| Ok((vec![result(epoch.0 as u32, 3, true)], 0)));
    for (project, backers, epochs, last, reads) in [
        (9_998, 3, 0..10_000, Some(9_998), 2),
        (50, 1, 9_990..10_000, None, 8),
        (50, 1, 0..10_000, Some(50), 9_940),
        (60, 2, 0..10_000, Some(60), 0),
        (60, 4, 0..10_003, None, 53),
        (20_000, 1, 0..10_003, None, 0),
    ] {
        let found = archive.last(project, backers, epochs).await;
        assert_eq!((found, archive.take_reads()), (Ok(last), reads));
    }
}

#[tokio::test]
async fn withheld_results_are_found_apart_and_by_the_same_reads() {
    let archive = Archive::new(|Epoch(epoch)| {
        let mut result = result(0, 5, epoch == 2 || epoch == 6);
        result.hash.take_if(|_| epoch == 6);
        Ok((vec![result], 0))
    });
    assert_eq!(
        (archive.last(0, 1, 0..9).await, archive.take_reads()),
        (Ok(Some(2)), 7)
    );
    for (backers, epochs, last) in [(5, 3..9, Some(6)), (6, 3..9, None), (1, 7..9, None)] {
        let found = archive.last_of((0, true), backers, epochs).await;
        assert_eq!((found, archive.take_reads()), (Ok(last), 0));
    }
}

#[tokio::test]
async fn a_request_reads_only_so_much_and_the_next_goes_on_from_there() {
    let archive = Archive::new(|_| Ok((Vec::new(), TURN_BYTES as u32)));
    let (most, ask) = (MOST_TURNS as u64, |next| archive.last(0, 1, 0..next));
    let problem = ask(most + 7).await.unwrap_err();
    assert!(problem.is(RefusalCode::Recovering) && problem.retry_after_ms.is_some());
    assert_eq!(archive.take_reads(), most);
    assert_eq!((ask(most + 7).await, archive.take_reads()), (Ok(None), 7));
}

#[tokio::test]
async fn a_batch_that_is_not_here_is_never_taken_for_a_quiet_one() {
    let archive = Archive::new(|epoch| match epoch {
        Epoch(5) => Err(Problem::new(RequestCode::NotKept, "").into()),
        _ => Ok((vec![result(epoch.0 as u32, 1, true)], 0)),
    });
    for _ in 0..2 {
        assert!(
            archive
                .last(4, 1, 0..9)
                .await
                .unwrap_err()
                .is(RequestCode::NotKept)
        );
        assert_eq!(archive.last(4, 1, 6..9).await, Ok(None));
        assert_eq!(archive.last(6, 1, 0..9).await, Ok(Some(6)));
    }
}

// Open bug: journal/bugs/clients/first-search-times-out.md
#[tokio::test]
#[should_panic(expected = "the first search gave up")]
async fn the_first_search_after_a_start_finds_a_hash_that_is_two_weeks_old() {
    let archive = Archive::new(|epoch| Ok((vec![result(0, 1, epoch == Epoch(0))], 120_000)));
    let found = archive.last(0, 1, 0..14 * 7_200).await;
    assert_eq!(found.expect("the first search gave up"), Some(0));
}
