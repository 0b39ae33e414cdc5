use scylla::client::execution_profile::ExecutionProfile;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::errors::ExecutionError;
use scylla::policies::load_balancing::DefaultPolicy;
use scylla::policies::speculative_execution::SimpleSpeculativeExecutionPolicy;
use scylla::policies::timestamp_generator::{MonotonicTimestampGenerator, TimestampGenerator};
use scylla::response::PagingState;
use scylla::response::query_result::QueryResult;
use scylla::serialize::row::SerializeRow;
use scylla::statement::prepared::PreparedStatement;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

static TIMESTAMPS: LazyLock<Arc<MonotonicTimestampGenerator>> = LazyLock::new(Arc::default);

pub fn configure_session(builder: SessionBuilder) -> SessionBuilder {
    let speculation = SimpleSpeculativeExecutionPolicy { max_retry_count: 2, retry_interval: Duration::from_millis(200) };
    let profile = ExecutionProfile::builder()
        .load_balancing_policy(DefaultPolicy::builder().prefer_datacenter("east".to_string()).build())
        .speculative_execution_policy(Some(Arc::new(speculation)))
        .build();
    builder.default_execution_profile_handle(profile.into_handle()).timestamp_generator(TIMESTAMPS.clone())
}

pub async fn execute_idempotent(
    session: &Session,
    mut statement: PreparedStatement,
    values: impl SerializeRow,
    mut handle_page: impl FnMut(QueryResult),
) -> Result<(), ExecutionError> {
    statement.set_is_idempotent(true);
    let mut paging_state = PagingState::start();
    loop {
        statement.set_timestamp(Some(TIMESTAMPS.next_timestamp()));
        let (page, response) = session.execute_single_page(&statement, &values, paging_state).await?;
        handle_page(page);
        let ControlFlow::Continue(next_state) = response.into_paging_control_flow() else { return Ok(()) };
        paging_state = next_state;
    }
}
