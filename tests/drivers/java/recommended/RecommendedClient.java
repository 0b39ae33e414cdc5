import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DefaultConsistencyLevel;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Scanner;

/** Executes commands with the settings of docs/drivers.md. tests/support/recommended_clients.py describes them. */
public final class RecommendedClient {
  private static final Map<String, PreparedStatement> STATEMENTS = new HashMap<>();

  private static String executeCommand(CqlSession session, String command, String key, String text) {
    if (command.equals("prepare-again")) {
      STATEMENTS.put(text, Settings.prepareStatement(session, text));
      return "ok";
    }
    PreparedStatement prepared = STATEMENTS.computeIfAbsent(text, unused -> Settings.prepareStatement(session, text));
    BoundStatement statement = prepared.bind(Integer.parseInt(key));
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
    try (CqlSession session = CqlSession.builder().addContactPoint(address).build()) {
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
