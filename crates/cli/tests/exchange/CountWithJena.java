import org.apache.jena.riot.RDFDataMgr;

/** Prints how many quads each file has. */
public class CountWithJena {
    public static void main(String[] files) {
        for (String file : files) {
            System.out.println(RDFDataMgr.loadDatasetGraph(file).stream().count());
        }
    }
}
