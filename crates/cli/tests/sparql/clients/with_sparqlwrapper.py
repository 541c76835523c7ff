"""Arguments: the endpoint, then a SELECT, an ASK and a CONSTRUCT."""

import sys

from SPARQLWrapper import JSON, POST, SPARQLWrapper

endpoint, select, ask, construct = sys.argv[1:]


def answer(query, method="GET", **options):
    client = SPARQLWrapper(endpoint, **options)
    client.setMethod(method)
    client.setQuery(query)
    return client.queryAndConvert()


print(answer(select, returnFormat=JSON)["results"]["bindings"][0]["name"]["value"])
print(answer(ask, POST).getElementsByTagName("boolean")[0].firstChild.data)
print(len(answer(construct)))
