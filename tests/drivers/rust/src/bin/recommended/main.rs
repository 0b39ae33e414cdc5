//! Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them.

mod settings;

use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::statement::{Consistency, Statement};
use settings::{SharedStatement, configure_session, execute_statement, prepare_statement};
use std::collections::HashMap;
use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

async fn execute_command(
    session: &Arc<Session>,
    statements: &mut HashMap<String, Arc<SharedStatement>>,
    line: &str,
) -> Result<String, Box<dyn Error>> {
    let fields: Vec<&str> = line.splitn(3, ' ').collect();
    let (command, values, text) = (fields[0], (fields[1].parse::<i32>()?,), fields[2]);
    let statement = statements.entry(format!("{command} {text}")).or_insert_with(|| {
        let mut statement = Statement::new(text);
        statement.set_is_idempotent(command != "execute");
        if command == "read" {
            statement.set_consistency(Consistency::Quorum);
        }
        prepare_statement(session.clone(), statement)
    });
    let mut pages = Vec::new();
    execute_statement(session, statement, values, |page| pages.push(page)).await?;
    if command == "read" {
        let mut ids = Vec::new();
        for page in pages {
            for row in page.into_rows_result()?.rows::<(i32,)>()? {
                ids.push(row?.0.to_string());
            }
        }
        return Ok(ids.join(" "));
    }
    Ok("ok".to_string())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().collect();
    let builder = SessionBuilder::new().known_node(format!("{}:{}", arguments[1], arguments[2]));
    let mut builder = configure_session(builder);
    if std::env::var_os("USES_DEFAULT_KEEPALIVE").is_some() {
        builder = builder.keepalive_interval(Duration::from_secs(30)).keepalive_timeout(Duration::from_secs(30));
    }
    let session = Arc::new(builder.build().await?);
    let mut statements = HashMap::new();
    while let Some(line) = tokio::task::spawn_blocking(|| std::io::stdin().lines().next()).await? {
        let output = execute_command(&session, &mut statements, &line?).await;
        println!("{}", output.unwrap_or_else(|error| format!("error {error:?}")));
    }
    Ok(())
}
