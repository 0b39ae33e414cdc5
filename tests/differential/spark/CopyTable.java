import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/**
 * Copies KEYSPACE.items to KEYSPACE.copies, and with the write time 5 to KEYSPACE.backfills. Prints the number of
 * splits. Arguments: HOST PORT KEYSPACE.
 */
public final class CopyTable {
  private static final String FORMAT = "org.apache.spark.sql.cassandra";

  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder()
        .master("local[2]")
        .config("spark.ui.enabled", false)
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.cassandra.connection.host", arguments[0])
        .config("spark.cassandra.connection.port", arguments[1])
        .config("spark.cassandra.input.split.sizeInMB", 1)
        .getOrCreate();
    Dataset<Row> items = spark.read().format(FORMAT).options(Map.of("keyspace", arguments[2], "table", "items")).load();
    items.write().format(FORMAT).options(Map.of("keyspace", arguments[2], "table", "copies")).mode("append").save();
    items.write().format(FORMAT).options(Map.of("keyspace", arguments[2], "table", "backfills", "writetime", "5"))
        .mode("append").save();
    System.out.println(items.rdd().getNumPartitions());
    spark.stop();
    System.exit(0);
  }
}
