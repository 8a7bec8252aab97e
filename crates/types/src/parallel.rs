//! Spreads one large computation over several threads.

use std::sync::Mutex;
use std::thread;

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
}
