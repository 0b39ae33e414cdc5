//! Uses Tidemark as one tenant through ScyllaDB's Rust driver at its default settings.
//! Arguments: HOST PORT ROLE PASSWORD KEYSPACE

use futures::TryStreamExt;
use scylla::client::session::Session;
use scylla::client::session_builder::SessionBuilder;
use scylla::statement::Consistency;
use scylla::statement::batch::Batch;

const ROW_COUNT: i32 = 120;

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

#[tokio::main(flavor = "current_thread")]
async fn main() -> Outcome {
    let arguments: Vec<String> = std::env::args().collect();
    let session = SessionBuilder::new()
        .known_node(format!("{}:{}", arguments[1], arguments[2]))
        .user(&arguments[3], &arguments[4])
        .use_keyspace(&arguments[5], false)
        .build()
        .await?;
    run_workload(&session, &arguments[5]).await
}
