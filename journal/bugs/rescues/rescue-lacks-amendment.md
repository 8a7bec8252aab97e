# A rescued mesh was stuck for want of an amendment

**Status:** fixed.  **Found by:** a review.

**How it showed.** The registry was amended while the anchor log was down. The one disk that had the amendment signed
the rescue, and did not come back. The others never opened an epoch.

**Cause.** `rescue sign` anchored the batches, and not the amendments that they name.

**Fix.** It gives the log those too, from its own disk and from the validators in reach. `rescue submit` says so if one
is still missing.

**Cost.** An upload.

**Test.** `signing_a_rescue_anchors_the_amendments_that_the_mesh_needs_to_go_on` and
`signing_a_rescue_also_anchors_the_amendments_that_only_a_running_server_has`, in
`crates/tidemark/tests/disks/rewinds.rs`.
