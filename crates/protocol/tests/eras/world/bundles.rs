//! A second project, so that the one submitter can sign a bundle.

use tidemark_types::{Access, Project, RegistryChange, sign_bundles};

use super::*;

impl World {
    /// Has the registrar add project 1, and waits until that is in force. The amendment has expired by
    /// then, so nobody can apply it again.
    pub fn add_a_project(&mut self) {
        let change = Change::Registry(RegistryChange {
            projects: vec![Project {
                project: ProjectId(1),
                name: None,
                access: Access::Open,
            }],
            submitters: Vec::new(),
        });
        let present = &self.log.genesis.newest().membership;
        let amendment = present.draft(change, self.epoch().next());
        let signed = Arc::new(amendment.sign(present, [&self.submitter]));
        self.hand_in(&FOUNDERS, &signed);
        self.run_for(4);
    }

    /// Submits one bundle for both projects, and returns the receipt for the founding one.
    pub fn submit_bundle(&mut self, host: usize) -> Result<Receipt, Refusal> {
        let claims = [1, 0].map(|project| Claim {
            project: ProjectId(project),
            epoch: self.epoch(),
            submitter: SubmitterId(0),
            hash: self.vote,
        });
        self.send_signed(host, sign_bundles(&claims, &self.founding, &self.submitter));
        self.await_answer()
    }
}
