//! Gathers an epoch's claims by what they are about, so that each project can be counted by itself.
//!
//! The claims about one project in one epoch form a *group*. The lanes have numbered their snapshots
//! already, and there are few of those. So we sort only the snapshots, which puts the groups in order,
//! and then move each claim straight to its group as a row of eight bytes. The same array of rows
//! becomes the batch's entries.

use std::ops::Range;

use tidemark_types::{
    Catalogue, Claim, EntryRow, Listing, Signature, Snapshot, SnapshotList, Submission,
    Submissions, parallel,
};

use crate::check::Authentic;

/// Claims in the order of their groups. Within a group they are in any order, and may repeat.
#[derive(Default)]
pub(super) struct GroupedClaims {
    /// Each snapshot that is claimed, in ascending order. So one group's rows sort as their claims do.
    pub snapshots: Vec<Snapshot>,
    /// The claims. Their listings mean nothing yet.
    pub rows: Vec<EntryRow>,
    pub groups: Vec<Group>,
}

/// Where a group lies in those arrays.
pub(super) struct Group {
    pub snapshots: Range<usize>,
    pub rows: Range<usize>,
}

impl GroupedClaims {
    /// The claims of these parcels, and some that no parcel carries.
    pub fn new(parcels: &[Authentic], more: &[Claim]) -> Self {
        let lists = Vec::from_iter(parcels.iter().map(|it| &it.submissions));
        if more.is_empty()
            && let Some(grouped) = Self::of_one_catalogue(&lists)
        {
            return grouped;
        }
        let signature = Signature([0; 64]);
        let more =
            Submissions::from_iter(more.iter().map(|&claim| Submission { claim, signature }));
        let (lists, catalogue) = (lists.into_iter().chain([&more]), &mut Catalogue::default());
        let lists = Vec::from_iter(lists.map(|it| it.numbered(catalogue)));
        Self::of_one_catalogue(&Vec::from_iter(&lists)).expect("they were numbered together")
    }

    /// Groups the claims, unless the lists' snapshots are not all numbered in one catalogue.
    fn of_one_catalogue(lists: &[&Submissions]) -> Option<Self> {
        let (catalogue, _) = lists.first()?.numbers()?;
        let mut claims = vec![0; catalogue.count()];
        for list in lists {
            let (_, numbers) = list.numbers().filter(|it| it.0.is(catalogue))?;
            numbers.iter().for_each(|it| claims[*it as usize] += 1);
        }
        let (mut grouped, places) = Self::laid_out(catalogue, &claims);
        let mut free = Vec::from_iter(grouped.groups.iter().map(|it| it.rows.start));
        for list in lists {
            let (_, numbers) = list.numbers()?;
            for bundle in list.bundles() {
                for index in bundle.indexes() {
                    let (snapshot, group) = places[numbers[index as usize] as usize];
                    let row = EntryRow::new(bundle.submitter(), snapshot as usize, Listing::Late);
                    grouped.rows[free[group as usize]] = row;
                    free[group as usize] += 1;
                }
            }
        }
        Some(grouped)
    }

    /// Makes room for so many claims of each of the catalogue's snapshots. Also returns, for each, its
    /// index among the sorted snapshots and the index of its group.
    fn laid_out(catalogue: &SnapshotList, claims: &[usize]) -> (Self, Vec<(u32, u32)>) {
        let claimed = (0..).zip(claims).filter(|(_, claims)| **claims > 0);
        let mut sorted =
            Vec::from_iter(claimed.map(|(number, _)| (*catalogue.get(number), number)));
        // There are as many snapshots as claims if no two submitters agree.
        parallel::sort(&mut sorted, parallel::all_cores());
        let (mut new, mut places, mut end) = (Self::default(), vec![(0, 0); claims.len()], 0);
        new.snapshots.reserve_exact(sorted.len());
        for group in sorted.chunk_by(|(a, _), (b, _)| (a.project, a.epoch) == (b.project, b.epoch))
        {
            let (first_snapshot, first_row) = (new.snapshots.len(), end);
            for &(snapshot, number) in group {
                places[number as usize] = (new.snapshots.len() as u32, new.groups.len() as u32);
                new.snapshots.push(snapshot);
                end += claims[number as usize];
            }
            new.groups.push(Group {
                snapshots: first_snapshot..new.snapshots.len(),
                rows: first_row..end,
            });
        }
        new.rows = vec![EntryRow::default(); end];
        (new, places)
    }
}
