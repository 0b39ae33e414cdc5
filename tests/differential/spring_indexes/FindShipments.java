import com.datastax.oss.driver.api.core.CqlSession;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Set;
import org.springframework.data.annotation.Id;
import org.springframework.data.cassandra.core.CassandraAdminTemplate;
import org.springframework.data.cassandra.core.CassandraPersistentEntitySchemaCreator;
import org.springframework.data.cassandra.core.mapping.Indexed;
import org.springframework.data.cassandra.core.mapping.Table;
import org.springframework.data.cassandra.repository.CassandraRepository;
import org.springframework.data.cassandra.repository.support.CassandraRepositoryFactory;

/** Creates a table and its indexes from annotations, and prints the sizes of results. Arguments: HOST PORT KEYSPACE. */
public final class FindShipments {
  @Table("shipments")
  public record Shipment(@Id int id, @Indexed String tracking, @Indexed int weight, @Indexed Set<String> tags) {}

  public interface ShipmentRepository extends CassandraRepository<Shipment, Integer> {
    List<Shipment> findByTracking(String tracking);

    List<Shipment> findByWeightGreaterThan(int weight);

    List<Shipment> findByTagsContaining(String tag);
  }

  public static void main(String[] arguments) {
    try (CqlSession session = CqlSession.builder()
        .addContactPoint(new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1])))
        .withLocalDatacenter("east")
        .withKeyspace(arguments[2])
        .build()) {
      CassandraAdminTemplate template = new CassandraAdminTemplate(session);
      template.getConverter().getMappingContext().getRequiredPersistentEntity(Shipment.class);
      var creator = new CassandraPersistentEntitySchemaCreator(template.getConverter().getMappingContext(), template);
      creator.createTables(true);
      creator.createIndexes(true);
      CassandraRepositoryFactory factory = new CassandraRepositoryFactory(template);
      factory.setBeanClassLoader(FindShipments.class.getClassLoader());
      ShipmentRepository shipments = factory.getRepository(ShipmentRepository.class);
      for (int id = 0; id < 20; ++id) shipments.save(new Shipment(id, "1Z" + id, id, Set.of("tag" + id % 2)));
      System.out.println(shipments.findByTracking("1Z7").size() + " " + shipments.findByWeightGreaterThan(15).size()
          + " " + shipments.findByTagsContaining("tag0").size());
    }
  }
}
