import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;

final class Settings {
  static ResultSet executeIdempotent(CqlSession session, BoundStatement statement) {
    long timestamp = session.getContext().getTimestampGenerator().next();
    return session.execute(statement.setIdempotent(true).setQueryTimestamp(timestamp));
  }

  /** Bypasses the driver's cache of prepared statements. Bound statements do not inherit the timestamp. */
  static PreparedStatement prepareAgain(CqlSession session, String text) {
    long timestamp = session.getContext().getTimestampGenerator().next();
    return session.prepare(SimpleStatement.newInstance(text).setQueryTimestamp(timestamp));
  }
}
