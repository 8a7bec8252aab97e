//! Spreads one large computation over several threads.

use std::sync::{LazyLock, Mutex};
use std::thread;

/// A list that is no longer than this is sorted sooner than a thread is started.
const SHORT_LIST: usize = 1 << 13;

/// How many threads to give a computation that others are waiting for. With more than eight, the work
/// that cannot be shared takes most of the time.
pub fn all_cores() -> usize {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    CORES.min(8)
}

/// Does `work` on each item, on this thread and up to `threads - 1` others, and returns the results in
/// the items' order. A thread takes the next item whenever it is free, so none waits for a busy core.
pub fn map<T: Send, R: Send>(
    items: Vec<T>,
    threads: usize,
    work: impl Fn(T) -> R + Sync,
) -> Vec<R> {
    let others = threads.min(items.len()).saturating_sub(1);
    let waiting = Mutex::new(items.into_iter().enumerate());
    let next = || waiting.lock().expect("taking an item cannot panic").next();
    let run = || Vec::from_iter(std::iter::from_fn(next).map(|(at, item)| (at, work(item))));
    let mut done = thread::scope(|scope| {
        // If the system refuses a thread, the others do its share.
        let spawn = |_| thread::Builder::new().spawn_scoped(scope, run).ok();
        let (others, mut done) = (Vec::from_iter((0..others).filter_map(spawn)), run());
        for other in others {
            done.extend((other.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        }
        done
    });
    done.sort_unstable_by_key(|(at, _)| *at);
    done.into_iter().map(|(_, result)| result).collect()
}

/// Sorts a list on up to so many threads, by splitting it at its medians until each has a piece.
pub fn sort<T: Ord + Send>(list: &mut [T], threads: usize) {
    fn halves<T: Ord>(piece: &mut [T]) -> [&mut [T]; 2] {
        let middle = piece.len() / 2;
        piece.select_nth_unstable(middle);
        piece.split_at_mut(middle).into()
    }
    let mut pieces = vec![list];
    while pieces.len() < threads && pieces[0].len() > SHORT_LIST {
        pieces = map(pieces, threads, halves).into_iter().flatten().collect();
    }
    map(pieces, threads, <[T]>::sort_unstable);
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn items_are_worked_on_at_once_and_their_results_keep_their_order() {
        let all_busy = Barrier::new(4);
        let double = |item| {
            all_busy.wait();
            2 * item
        };
        let doubles = Vec::from_iter((0..80).step_by(2));
        assert_eq!(map((0..40).collect(), 4, double), doubles);
    }

    #[test]
    fn a_list_is_sorted_the_same_on_any_number_of_threads() {
        for length in [0, 1, SHORT_LIST + 1, 9 * SHORT_LIST + 3] {
            let list = Vec::from_iter((0..length).map(|it| it * it % 10_007));
            let mut expected = list.clone();
            expected.sort_unstable();
            for threads in [1, 2, 3, 8] {
                let mut sorted = list.clone();
                sort(&mut sorted, threads);
                assert_eq!(sorted, expected);
            }
        }
    }
}
