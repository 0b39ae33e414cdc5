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
use scylla::statement::Statement;
use scylla::statement::prepared::PreparedStatement;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::Duration;

static TIMESTAMPS: LazyLock<Arc<MonotonicTimestampGenerator>> = LazyLock::new(Arc::default);

pub fn configure_session(builder: SessionBuilder) -> SessionBuilder {
    let speculation = SimpleSpeculativeExecutionPolicy { max_retry_count: 2, retry_interval: Duration::from_millis(200) };
    let profile = ExecutionProfile::builder()
        .load_balancing_policy(DefaultPolicy::builder().prefer_datacenter("east".to_string()).build())
        .speculative_execution_policy(Some(Arc::new(speculation)))
        .build();
    builder
        .default_execution_profile_handle(profile.into_handle())
        .timestamp_generator(TIMESTAMPS.clone())
        .keepalive_interval(Duration::from_secs(2)) // A new session waits for a paused node until a keepalive fails.
        .keepalive_timeout(Duration::from_secs(10))
}

pub struct SharedStatement {
    pub unprepared: Statement,
    pub prepared: OnceLock<PreparedStatement>,
}

/// Prepares in the background, because `Session::prepare` waits for all nodes of all regions without a timeout.
pub fn prepare_statement(session: Arc<Session>, unprepared: Statement) -> Arc<SharedStatement> {
    let result = Arc::new(SharedStatement { unprepared, prepared: OnceLock::new() });
    let statement = result.clone();
    tokio::spawn(async move {
        while statement.prepared.get().is_none() && Arc::strong_count(&statement) > 1 {
            match session.prepare(statement.unprepared.clone()).await {
                Ok(prepared) => drop(statement.prepared.set(prepared)),
                Err(_) => tokio::time::sleep(Duration::from_secs(1)).await, // Executions report the error.
            }
        }
    });
    result
}

pub async fn execute_statement(
    session: &Session,
    statement: &SharedStatement,
    values: impl SerializeRow,
    mut handle_page: impl FnMut(QueryResult),
) -> Result<(), ExecutionError> {
    let mut paging_state = PagingState::start();
    loop {
        let timestamp = Some(TIMESTAMPS.next_timestamp());
        let (page, response) = if let Some(mut prepared) = statement.prepared.get().cloned() {
            prepared.set_timestamp(timestamp);
            session.execute_single_page(&prepared, &values, paging_state).await?
        } else {
            let mut unprepared = statement.unprepared.clone(); // Each attempt prepares it on its own node.
            unprepared.set_timestamp(timestamp);
            session.query_single_page(unprepared, &values, paging_state).await?
        };
        handle_page(page);
        let ControlFlow::Continue(next_state) = response.into_paging_control_flow() else { return Ok(()) };
        paging_state = next_state;
    }
}
