import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.apache.jena.rdfconnection.RDFConnectionRemote;
import org.apache.jena.riot.Lang;
import org.apache.jena.riot.RDFParser;

/** Arguments: the endpoint and the graph store. Prints what it reads back after each step. */
class WriteWithJena {
    static final String PREFIX = "PREFIX : <http://e/> ";
    static final String GENES = "http://e/genes";

    public static void main(String[] arguments) {
        var out = new PrintStream(System.out, true, StandardCharsets.UTF_8);
        var loci = PREFIX + "CONSTRUCT WHERE { ?x a :Locus }";
        var builder = RDFConnectionRemote.newBuilder().queryEndpoint(arguments[0]).updateEndpoint(arguments[0]);
        try (var connection = builder.gspEndpoint(arguments[1]).build()) {
            connection.update(PREFIX + "INSERT DATA { :Gene <http://www.w3.org/2000/01/rdf-schema#subClassOf> :Locus }");
            connection.put(GENES, RDFParser.fromString(PREFIX + ":tp53 a :Gene ; :name 'p35' .", Lang.TURTLE).toModel());
            connection.load(GENES, RDFParser.fromString(PREFIX + ":hla a :Gene .", Lang.TURTLE).toModel());
            out.println(connection.fetch(GENES).size());

            connection.update(PREFIX + "WITH :genes DELETE { ?x :name ?name } INSERT { ?x :name 'p53 \"é\"' } "
                + "WHERE { ?x :name ?name } ; DELETE DATA { GRAPH :genes { :hla a :Gene } }");
            connection.querySelect(PREFIX + "SELECT ?name { GRAPH :genes { ?x :name ?name } }",
                row -> out.println(row.getLiteral("name").getString()));
            out.println(connection.queryConstruct(loci).size());

            connection.delete(GENES);
            out.println(connection.queryConstruct(loci).size());
        }
    }
}
