# Vocabularies that many hospitals share

**Problem.** A hospital could be in only one vocabulary, which had both its wards and its drugs. So 140 hospitals had 140 copies of 2,000 drugs, in 35 MB, and a replica took 13 s and 2.2 GB to start.

## Sharing

| Option | Why not |
| --- | --- |
| Named tables of drugs, which a vocabulary refers to | It shares only drugs, and adds two keys. |
| A vocabulary that inherits another's keys and overrules some | A drug's strength would depend on the order of the tables. |
| A hospital has every table that names it | Chosen. It adds no key. Lists are joined, and two values of one thing are refused. |

`*` still means the hospitals that no table names. To give it to all would change what today's files accept.

## A file that has the copies

The text was decoded five times, once into maps, and its drugs were compiled three times.

- One pass of the TOML library's parser finds each row that has come before, and leaves only its line ends. The decoder reads the rest, and the copies share what it made. After an error, or for a table whose parts are not together, it reads the whole file. A seeded test holds the two readings alike.
- All vocabularies have one catalog of drugs, and each has a set of bits in it.
- A file with no byte order mark is not copied.

The library's own hook for raw tables was not used: it keeps a copy of each row until the end, and searches those at each new one.

Hospitals whose drugs all differ gain only the second and third.

| One run each, on a busy machine with 4 shared cores | Until a replica listens | Its peak memory |
| --- | --- | --- |
| 140 copies, in 35 MB | 1.2 s | 113 MB |
| One shared table | 0.7 s | 69 MB |

`nodes` takes 0.75 s on the first file, and took 7. The earlier figures are of another file of that size. A file whose drugs all differ was not measured, nor was each change by itself.
