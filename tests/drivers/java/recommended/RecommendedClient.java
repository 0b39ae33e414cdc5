import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.AsyncResultSet;
import com.datastax.oss.driver.api.core.cql.BatchStatement;
import com.datastax.oss.driver.api.core.cql.BatchType;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.servererrors.WriteTimeoutException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.stream.Collectors;

/** Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them. */
public final class RecommendedClient {
  private static final Map<String, PreparedStatement> STATEMENTS = new HashMap<>();

  private static BoundStatement bindStatement(CqlSession session, String key, String text) {
    PreparedStatement prepared = STATEMENTS.computeIfAbsent(text, unused -> Settings.prepareStatement(session, text));
    return prepared.bind(Integer.parseInt(key));
  }

  private static String getOutcome(CompletionStage<AsyncResultSet> result) {
    try {
      result.toCompletableFuture().join();
      return "ok";
    } catch (CompletionException error) {
      if (error.getCause() instanceof WriteTimeoutException) return "timeout";
      throw error;
    }
  }

  private static String executePipeline(CqlSession session, boolean useBatches, String key, String[] texts) {
    List<Statement<?>> statements = new ArrayList<>();
    for (String text : texts) {
      BoundStatement statement = bindStatement(session, key, text);
      statements.add(useBatches ? BatchStatement.newInstance(BatchType.LOGGED, statement) : statement);
    }
    var results = statements.stream().map(session::executeAsync).collect(Collectors.toList());
    return results.stream().map(RecommendedClient::getOutcome).collect(Collectors.joining(" "));
  }

  private static String executeCommand(Settings.StampingSession session, String command, String key, String text) {
    if (command.startsWith("pipeline")) {
      return executePipeline(session, command.equals("pipeline-batches"), key, text.split(";"));
    }
    if (command.equals("prepare-again")) {
      STATEMENTS.put(text, Settings.prepareStatement(session, text));
      return "ok";
    }
    if (command.equals("prepare-and-discard")) {
      Settings.prepareStatement(session, text);
      return "ok";
    }
    if (command.equals("change-schema")) {
      Settings.executeSchemaChange(session, text);
      return "ok";
    }
    if (command.equals("execute-text")) {
      session.execute(text);
      return "ok";
    }
    if (command.equals("collect-garbage")) {
      System.gc();
      return "ok";
    }
    BoundStatement statement = bindStatement(session, key, text);
    if (command.equals("read")) {
      var rows = Settings.executeIdempotent(session, statement.setConsistencyLevel(DefaultConsistencyLevel.QUORUM));
      return String.join(" ", rows.map(row -> String.valueOf(row.getInt(0))));
    }
    if (command.equals("write")) {
      Settings.executeIdempotent(session, statement);
    } else {
      session.execute(statement);
    }
    return "ok";
  }

  public static void main(String[] arguments) {
    InetSocketAddress address = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
    try (var session = new Settings.StampingSession(CqlSession.builder().addContactPoint(address).build())) {
      for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
        String[] fields = input.nextLine().split(" ", 3);
        try {
          System.out.println(executeCommand(session, fields[0], fields[1], fields[2]));
        } catch (RuntimeException error) {
          System.out.println("error " + error.toString().replace('\n', ' '));
        }
      }
    }
  }
}
