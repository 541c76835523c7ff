import java.net.URI;
import java.util.ArrayList;
import org.apache.jena.http.auth.AuthEnv;
import org.apache.jena.rdfconnection.RDFConnectionRemote;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;
import org.eclipse.rdf4j.model.Statement;
import org.eclipse.rdf4j.model.util.Statements;
import org.eclipse.rdf4j.model.util.Values;
import org.eclipse.rdf4j.repository.sparql.SPARQLRepository;

/** Arguments: the node's URL and a token. Jena loads a dataset, and RDF4J adds many triples at once. Prints the graphs' sizes. */
class WithPasswords {
    public static void main(String[] arguments) {
        var repository = new SPARQLRepository(arguments[0] + "sparql");
        repository.setUsernameAndPassword("anybody", arguments[1]);
        try (var connection = repository.getConnection()) {
            var statements = new ArrayList<Statement>();
            for (int number = 0; number < 20_000; number++) {
                var protein = Values.iri("http://purl.uniprot.org/uniprot/P" + number);
                var name = Values.literal("Cellular tumor antigen number " + number);
                statements.add(Statements.statement(protein, Values.iri("http://purl.uniprot.org/core/fullName"), name, null));
            }
            connection.begin();
            connection.add(statements, Values.iri("http://e/proteins"));
            connection.commit();
        }
        repository.shutDown();

        AuthEnv.get().registerUsernamePassword(URI.create(arguments[0]), "anybody", arguments[1]);
        var builder = RDFConnectionRemote.newBuilder().destination(arguments[0]);
        try (var connection = builder.queryEndpoint("sparql").gspEndpoint("store").build()) {
            var quads = "PREFIX : <http://e/> :a :p 1 . :genes { :tp53 a :Gene ; :name 'p53' }";
            connection.loadDataset(RDFParser.fromString(quads, Lang.TRIG).toDataset());
            System.out.println(connection.fetch().size());
            System.out.println(connection.fetch("http://e/genes").size());
            AuthEnv.get().clearAuthEnv();
            AuthEnv.get().setBearerToken(arguments[0] + "sparql", arguments[1]);
            connection.querySelect("SELECT (COUNT(*) AS ?n) { GRAPH <http://e/proteins> { ?s ?p ?o } }",
                row -> System.out.println(row.getLiteral("n").getInt()));
        }
    }
}
