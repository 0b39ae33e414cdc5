//! Uses Tidemark as one tenant through ScyllaDB's Rust driver at its default settings.
//! Arguments: HOST PORT ROLE PASSWORD KEYSPACE [append | append-with-retries]
//! tests/audit/rolling_restart.py describes the append workloads.

use futures::TryStreamExt;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::statement::Consistency;
use scylla::statement::batch::Batch;
use std::cell::Cell;
use std::time::Duration;

const ROW_COUNT: i32 = 120;
const WRITER_COUNT: usize = 16;

type Outcome = Result<(), Box<dyn std::error::Error>>;
type Event = (String, i32, String, Vec<String>, Option<f64>);

async fn run_workload(session: &Session, keyspace: &str) -> Outcome {
    let create = "CREATE TABLE events (id text, sequence int, note text, tags set<text>, PRIMARY KEY (id, sequence))";
    session.query_unpaged(create, ()).await?;
    let insert = session.prepare("INSERT INTO events (id, sequence, note, tags) VALUES (?, ?, ?, ?)").await?;
    let mut select = session.prepare("SELECT * FROM events WHERE id = ?").await?;
    let mut batch = Batch::default();
    let mut values = Vec::new();
    for sequence in 1..ROW_COUNT {
        batch.append_statement(insert.clone());
        values.push(("parcel", sequence, format!("note {sequence}"), vec!["rust"]));
    }
    session.batch(&batch, values).await?;
    session.query_unpaged("ALTER TABLE events ADD weight double", ()).await?;
    session.execute_unpaged(&insert, ("parcel", 0, "note 0", vec!["rust"])).await?;
    session.query_unpaged("UPDATE events SET weight = ? WHERE id = ? AND sequence = ?", (2.5, "parcel", 0)).await?;

    select.set_page_size(50);
    select.set_consistency(Consistency::Quorum);
    let rows: Vec<Event> = session.execute_iter(select, ("parcel",)).await?.rows_stream()?.try_collect().await?;
    for (_, sequence, note, tags, _) in &rows {
        println!("{sequence} {note} {}", tags[0]);
    }
    println!("weight {}", rows[0].4.ok_or("weight is null")?);

    let state = session.get_cluster_state();
    let tables = &state.get_keyspace(keyspace).ok_or("the keyspace has no metadata")?.tables;
    println!("columns {}", tables["events"].columns.len());
    Ok(())
}

async fn append_items(session: &Session, is_idempotent: bool) -> Outcome {
    let mut append = session.prepare("UPDATE orders SET items = items + [1] WHERE id = ?").await?;
    append.set_is_idempotent(is_idempotent);
    let input = tokio::task::spawn_blocking(|| std::io::read_to_string(std::io::stdin()));
    let next_id = Cell::new(0);
    let run_writer = async || {
        while !input.is_finished() {
            let id: i32 = next_id.replace(next_id.get() + 1);
            if let Err(error) = session.execute_unpaged(&append, (id,)).await {
                println!("failed {id} {error}");
            }
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    println!("started");
    futures::future::join_all((0..WRITER_COUNT).map(|_| run_writer())).await;
    println!("sent {}", next_id.get());
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().collect();
    let session = SessionBuilder::new()
        .known_node(format!("{}:{}", arguments[1], arguments[2]))
        .user(&arguments[3], &arguments[4])
        .use_keyspace(&arguments[5], false)
        .build()
        .await?;
    match arguments.get(6) {
        Some(workload) => append_items(&session, workload == "append-with-retries").await,
        None => run_workload(&session, &arguments[5]).await,
    }
}
