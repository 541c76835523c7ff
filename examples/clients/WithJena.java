import org.apache.jena.http.auth.AuthEnv;
import org.apache.jena.rdfconnection.RDFConnectionRemote;

/** Loads a file, and asks for an inferred fact. See docs/guides/clients.md. */
class WithJena {
    public static void main(String[] arguments) {
        String url = System.getenv("TESSERA_URL"), token = System.getenv("TESSERA_TOKEN");
        AuthEnv.get().setBearerToken(url + "/sparql", token);
        AuthEnv.get().setBearerToken(url + "/store", token);
        var builder = RDFConnectionRemote.service(url).queryEndpoint("sparql").updateEndpoint("sparql").gspEndpoint("store");
        try (var connection = builder.build()) {
            connection.put("http://example.org/drugs", "examples/drugs.ttl");
            connection.querySelect("SELECT * { ?drug a <http://example.org/Drug> }",
                row -> System.out.println("Jena finds " + row.get("drug")));
        }
    }
}
