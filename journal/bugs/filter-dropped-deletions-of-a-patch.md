# A publisher's patch lost its deletions of a blocked term

The sieve left out every row of a blocked term, also a `D` row. If the head still had that triple, it stayed asserted although its source had deleted it.
That is so after `admin block` alone, while an erasure is under way, and for values that came before their link. A fault scenario met the second case.

| option | outcome |
|---|---|
| keep all deletions | A publisher who drops an erased person, as asked, writes the whole person back to the disks. |
| keep them unless a mark says that the erasure is over | No such mark is right for a record that another source has shown. |
| have the holders search the head | It reads the whole source for a patch of one row. |
| **keep those whose rows the latest version or a waiting batch has** | Chosen. They are on the disks anyway, and it costs a look-up for each row that was left out. |

No purge may publish between that look-up and the saving, as for any difference. If such a patch loses every copy and has lost other rows to the filter, only a backup refills it.
