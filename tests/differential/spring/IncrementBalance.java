import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.stream.Stream;
import org.springframework.dao.OptimisticLockingFailureException;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.cassandra.core.CassandraTemplate;
import org.springframework.data.cassandra.core.mapping.Table;

/** Increments one balance 25 times on each of 8 threads, with optimistic locking. Arguments: HOST PORT KEYSPACE. */
public final class IncrementBalance {
  @Table("accounts")
  public record Account(@Id int id, int balance, @Version Long version) {}

  public static void main(String[] arguments) throws InterruptedException {
    try (CqlSession session = CqlSession.builder()
        .addContactPoint(new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])))
        .withLocalDatacenter("east")
        .withKeyspace(arguments[2])
        .build()) {
      CassandraTemplate template = new CassandraTemplate(session);
      template.insert(new Account(1, 0, null));
      List<Thread> threads = Stream.generate(() -> new Thread(() -> incrementBalance(template))).limit(8).toList();
      threads.forEach(Thread::start);
      for (Thread thread : threads) thread.join();
    }
  }

  private static void incrementBalance(CassandraTemplate template) {
    for (int count = 0; count < 25;) {
      Account account = template.selectOneById(1, Account.class);
      try {
        template.update(new Account(1, account.balance() + 1, account.version()));
        ++count;
      } catch (OptimisticLockingFailureException conflict) {
        // Another thread has changed the version.
      }
    }
  }
}
