import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.apache.jena.rdfconnection.RDFConnection;

/** Arguments: the endpoint, then a SELECT, an ASK and a CONSTRUCT. */
class WithJena {
    public static void main(String[] arguments) {
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        try (var connection = RDFConnection.queryConnect(arguments[0])) {
            connection.querySelect(arguments[1], row -> out.println(row.getLiteral("name").getString()));
            out.println(connection.queryAsk(arguments[2]));
            out.println(connection.queryConstruct(arguments[3]).size());
        }
    }
}
