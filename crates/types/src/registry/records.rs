//! A list of numbered records that is cheap to copy, and as quick to read as a `Vec`.
//!
//! Every validator looks up every submission's submitter and project, so reading matters most.

use std::sync::Arc;

/// How many records a page holds. A copy takes one pointer for each page, and a change copies only
/// the pages that it touches.
const PAGE: usize = 1024;

#[derive(Clone, Debug)]
pub(super) struct Records<T> {
    /// All but the last are full.
    pages: Vec<Arc<Vec<T>>>,
}

impl<T> Default for Records<T> {
    fn default() -> Self {
        Self { pages: Vec::new() }
    }
}

impl<T: Clone> Records<T> {
    pub fn len(&self) -> usize {
        let pages = self.pages.split_last();
        pages.map_or(0, |(last, full)| full.len() * PAGE + last.len())
    }

    pub fn get(&self, number: usize) -> Option<&T> {
        self.pages.get(number / PAGE)?.get(number % PAGE)
    }

    /// Replaces the record with this number, or appends one if the number is the next.
    pub fn put(&mut self, number: usize, record: T) {
        assert!(number <= self.len(), "numbers leave no holes");
        if number == self.pages.len() * PAGE {
            self.pages.push(Arc::default());
        }
        let page = Arc::make_mut(&mut self.pages[number / PAGE]);
        match page.get_mut(number % PAGE) {
            Some(old) => *old = record,
            None => page.push(record),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changing_a_copy_leaves_the_original_as_it_was_and_shares_the_other_pages() {
        let mut original = Records::default();
        (0..2 * PAGE).for_each(|number| original.put(number, number));
        let mut copy = original.clone();
        copy.put(PAGE, 0);
        copy.put(2 * PAGE, 7);

        assert_eq!((original.len(), copy.len()), (2 * PAGE, 2 * PAGE + 1));
        assert!((0..2 * PAGE).all(|number| original.get(number) == Some(&number)));
        assert_eq!(original.get(2 * PAGE), None);
        assert_eq!((copy.get(PAGE), copy.get(2 * PAGE)), (Some(&0), Some(&7)));
        assert!(Arc::ptr_eq(&original.pages[0], &copy.pages[0]));
    }
}
