# Manchester syntax took a class for a datatype

**Found by** an independent test of the readers.

**How it showed.** `has exactly 6 string` on an object property became a restriction to `xsd:string`, unless the file had a frame for the class.

**Cause.** The four keywords for datatypes held everywhere.

**Fix.** They are names where only a class can stand: outside restrictions, and after a property that is inverse, or is declared an object property.

**Test.** `where_only_a_class_can_stand_the_name_of_a_datatype_is_a_class`.

**Cost.** None.
