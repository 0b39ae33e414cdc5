import com.datastax.oss.driver.api.core.ConsistencyLevel;
import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.Row;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import java.net.InetSocketAddress;
import java.util.Arrays;

/** Usage: RowCounts HOST PORT REGION QUERY... Prints how many rows the iterator of each query yields. */
public class RowCounts {
  public static void main(String[] arguments) {
    InetSocketAddress address = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
    try (CqlSession session = CqlSession.builder().addContactPoint(address).withLocalDatacenter(arguments[2]).build()) {
      for (String query : Arrays.copyOfRange(arguments, 3, arguments.length)) {
        SimpleStatement statement = SimpleStatement.newInstance(query).setConsistencyLevel(ConsistencyLevel.QUORUM);
        int rowCount = 0;
        for (Row row : session.execute(statement)) rowCount++;
        System.out.println(rowCount);
      }
    }
  }
}
