//! The route that lists the projects.

use std::sync::Arc;

use axum::Extension;
use axum::extract::State;
use parking_lot::Mutex;
use serde::Deserialize;
use tidemark_types::Edition;
use tidemark_types::api::{ListedProject, Problem, ProjectsReply};
use utoipa::IntoParams;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::{Account, BatchReader, Json, Query, Result};

const MOST_PROJECTS: u32 = 2_000;

/// Each project's voters in one edition of the registry. Counting them visits every submitter, so it
/// is done once for each amendment.
type Counted = Arc<Mutex<Option<(Edition, Vec<u32>)>>>;

pub(super) fn routes() -> OpenApiRouter<Arc<BatchReader>> {
    OpenApiRouter::new()
        .routes(routes!(projects))
        .layer(Extension(Counted::default()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct ProjectsQuery {
    /// The name or number of the first project to give. By default, 0.
    from: Option<String>,
    /// The most projects to give. By default, and at most, 2,000.
    limit: Option<u32>,
}

/// The projects in order, each with how many submitters may vote on it. It carries no proof.
#[utoipa::path(get, path = "/v1/projects", params(ProjectsQuery), responses(
    (status = 200, description = "The projects, after every amendment that has been applied.", body = ProjectsReply),
    (status = "default", description = "`unknown_project`, `recovering` or `busy`.", body = Problem),
))]
async fn projects(
    State(reader): State<Arc<BatchReader>>,
    Extension(counted): Extension<Counted>,
    Extension(account): Extension<Account>,
    Query(ProjectsQuery { from, limit }): Query<ProjectsQuery>,
) -> Result<Json> {
    let write = move |this: &BatchReader| {
        let first = from.map(|it| this.project(&it)).transpose()?;
        let first = first.map_or(0, |it| it.project.0);
        let membership = this.membership()?;
        let (registry, edition) = (membership.registry(), membership.editions().registry);
        let mut counted = counted.lock();
        counted.take_if(|it| it.0 != edition);
        let (_, voters) =
            counted.get_or_insert_with(|| (edition, ListedProject::count_voters(registry)));
        let numbers = first..first + limit.unwrap_or(MOST_PROJECTS).min(MOST_PROJECTS);
        Ok(Json::of(&ProjectsReply {
            total: registry.project_count(),
            projects: ListedProject::list(registry, voters, numbers),
        }))
    };
    reader.read_in_turn(&account, write).await
}
