import com.zaxxer.hikari.HikariDataSource;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HexFormat;
import java.util.UUID;
import javax.sql.DataSource;

/** Inserts rows through pgJDBC and HikariCP. ../../doc.go describes the protocol. */
public final class Client {
  private static final String DEFAULT =
      "INSERT INTO history (workflow_id, seq, kind, payload, blob, tags)"
          + " VALUES (?, ?, ?, ?::jsonb, ?, ?)";
  private static final String INSERT =
      System.getenv().getOrDefault("STATEMENT", DEFAULT).replaceAll("\\$\\d", "?");
  private static final int COPIES = Integer.parseInt(System.getenv().getOrDefault("COPIES", "0"));
  // If whole rows are returned, the driver commits each statement of a batch by itself.
  private static final int KEYS =
      COPIES > 0 ? Statement.NO_GENERATED_KEYS : Statement.RETURN_GENERATED_KEYS;

  /** Answers each line of standard input, with the set-up that the argument names. */
  public static void main(String[] args) throws IOException {
    boolean namedKey = args[0].equals("pgjdbc-named-key");
    BufferedReader in =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    try (HikariDataSource pool = openPool()) {
      for (String line = in.readLine(); line != null; line = in.readLine()) {
        try {
          System.out.println("ok " + insert(pool, namedKey, line.split("\t")));
        } catch (SQLException e) {
          System.out.println("error " + e.getSQLState() + " " + e.getMessage().replace('\n', ' '));
        }
      }
    }
  }

  private static HikariDataSource openPool() {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(
        String.format(
            "jdbc:postgresql://%s:%s/%s",
            System.getenv("PGHOST"), System.getenv("PGPORT"), System.getenv("PGDATABASE")));
    pool.setUsername(System.getenv("PGUSER"));
    pool.setPassword(System.getenv("PGPASSWORD"));
    pool.addDataSourceProperty("sslmode", System.getenv("PGSSLMODE"));
    pool.addDataSourceProperty("sslrootcert", System.getenv("PGSSLROOTCERT"));
    pool.setMaximumPoolSize(1);
    return pool;
  }

  private static long insert(DataSource pool, boolean namedKey, String[] row) throws SQLException {
    try (Connection conn = pool.getConnection();
        PreparedStatement insert =
            namedKey
                ? conn.prepareStatement(INSERT, new String[] {"id"})
                : conn.prepareStatement(INSERT, KEYS)) {
      insert.setObject(1, UUID.fromString(row[0]));
      insert.setInt(2, Integer.parseInt(row[1]));
      insert.setString(3, row[2].isEmpty() ? null : row[2]);
      insert.setString(4, row[3]);
      insert.setBytes(5, HexFormat.of().parseHex(row[4]));
      insert.setArray(6, conn.createArrayOf("text", row[5].split("\\|")));
      for (int i = 0; i < COPIES; i++) {
        insert.addBatch();
      }
      if (COPIES > 0) {
        insert.executeBatch();
      } else {
        insert.executeUpdate();
      }
      if (COPIES > 0 && !namedKey) {
        try (Statement query = conn.createStatement();
            ResultSet last = query.executeQuery("SELECT lastval()")) {
          last.next();
          return last.getLong(1);
        }
      }
      try (ResultSet keys = insert.getGeneratedKeys()) {
        for (int i = 0; i < Math.max(1, COPIES); i++) {
          keys.next();
        }
        return keys.getLong("id");
      }
    }
  }
}
