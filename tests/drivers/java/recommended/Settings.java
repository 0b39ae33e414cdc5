import com.datastax.oss.driver.api.core.CqlSession;
import com.datastax.oss.driver.api.core.DriverTimeoutException;
import com.datastax.oss.driver.api.core.config.DefaultDriverOption;
import com.datastax.oss.driver.api.core.config.DriverExecutionProfile;
import com.datastax.oss.driver.api.core.cql.BoundStatement;
import com.datastax.oss.driver.api.core.cql.PreparedStatement;
import com.datastax.oss.driver.api.core.cql.ResultSet;
import com.datastax.oss.driver.api.core.cql.SimpleStatement;
import com.datastax.oss.driver.api.core.cql.Statement;
import com.datastax.oss.driver.api.core.session.Request;
import com.datastax.oss.driver.api.core.type.reflect.GenericType;
import com.datastax.oss.driver.internal.core.session.SessionWrapper;
import java.time.Duration;

final class Settings {
  /** Stamps each call once. The driver stamps each request, also the resend after Unprepared. */
  static final class StampingSession extends SessionWrapper implements CqlSession {
    StampingSession(CqlSession session) {
      super(session);
    }

    @Override
    @SuppressWarnings("unchecked")
    public <RequestT extends Request, ResultT> ResultT execute(RequestT request, GenericType<ResultT> resultType) {
      if (request instanceof Statement && ((Statement<?>) request).getQueryTimestamp() == Statement.NO_DEFAULT_TIMESTAMP) {
        request = (RequestT) ((Statement<?>) request).setQueryTimestamp(getContext().getTimestampGenerator().next());
      }
      return super.execute(request, resultType);
    }
  }

  static ResultSet executeIdempotent(StampingSession session, BoundStatement statement) {
    return session.execute(statement.setIdempotent(true));
  }

  /** The driver waits 1 s before it reloads the schema, and counts that in the default timeout of 2 s. */
  static ResultSet executeSchemaChange(StampingSession session, String text) {
    return session.execute(SimpleStatement.newInstance(text).setTimeout(Duration.ofSeconds(20)));
  }

  /** Retries on the next node with twice the timeout. Bypasses the driver's cache, so keep the result. */
  static PreparedStatement prepareStatement(CqlSession session, String text) {
    DriverExecutionProfile profile = session.getContext().getConfig().getDefaultProfile();
    Duration requestTimeout = profile.getDuration(DefaultDriverOption.REQUEST_TIMEOUT);
    for (Duration timeout = Duration.ofMillis(200); ; timeout = timeout.multipliedBy(2)) {
      try {
        return session.prepare(SimpleStatement.newInstance(text)
            .setExecutionProfile(profile.withDuration(DefaultDriverOption.REQUEST_TIMEOUT, timeout))
            .setTimeout(requestTimeout) // Applies only to bound statements, and overrides the profile's.
            .setQueryTimestamp(session.getContext().getTimestampGenerator().next())); // Only a key of the cache.
      } catch (DriverTimeoutException error) {
        if (timeout.compareTo(requestTimeout) >= 0) throw error;
      }
    }
  }
}
