import org.apache.tinkerpop.gremlin.process.traversal.dsl.graph.GraphTraversalSource;
import org.apache.tinkerpop.gremlin.structure.Vertex;
import org.janusgraph.core.JanusGraph;
import org.janusgraph.core.JanusGraphFactory;

/** Builds a chain of depots, edits it, and prints the counts that remain. Arguments: HOST PORT KEYSPACE. */
public final class EditGraph {
  private static final int DEPOT_COUNT = 100;

  private static JanusGraph openGraph(String[] arguments) {
    return JanusGraphFactory.build()
        .set("storage.backend", "cql")
        .set("storage.hostname", arguments[0])
        .set("storage.port", arguments[1])
        .set("storage.cql.keyspace", arguments[2])
        .set("storage.cql.local-datacenter", "east")
        .open();
  }

  public static void main(String[] arguments) {
    try (JanusGraph graph = openGraph(arguments)) {
      Vertex previous = null;
      for (int number = 0; number < DEPOT_COUNT; ++number) {
        Vertex depot = graph.addVertex("number", number, "state", "open");
        if (previous != null) previous.addEdge("route", depot);
        previous = depot;
      }
      graph.tx().commit();
      graph.traversal().V().has("number", 50).drop().iterate();
      graph.traversal().V().has("number", 7).property("state", "closed").iterate();
      graph.tx().commit();
    }
    try (JanusGraph graph = openGraph(arguments)) {
      GraphTraversalSource source = graph.traversal();
      long openCount = source.V().has("state", "open").count().next();
      System.out.println(source.V().count().next() + " " + source.E().count().next() + " " + openCount);
    }
    System.exit(0);
  }
}
