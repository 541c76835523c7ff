import java.util.Map;
import org.eclipse.rdf4j.repository.sparql.SPARQLRepository;

/** Adds a triple, and asks for an inferred fact. See docs/guides/clients.md. */
class WithRdf4j {
    public static void main(String[] arguments) {
        String url = System.getenv("TESSERA_URL"), token = System.getenv("TESSERA_TOKEN");
        var repository = new SPARQLRepository(url + "/sparql");
        repository.setAdditionalHttpHeaders(Map.of("Authorization", "Bearer " + token));
        try (var connection = repository.getConnection()) {
            connection.prepareUpdate("PREFIX : <http://example.org/> INSERT DATA { :aspirin :inhibits :cox1 }").execute();
            try (var rows = connection.prepareTupleQuery("SELECT * { ?drug a <http://example.org/Drug> }").evaluate()) {
                rows.forEach(row -> System.out.println("RDF4J finds " + row.getValue("drug")));
            }
        }
        repository.shutDown();
    }
}
