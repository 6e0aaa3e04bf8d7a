# Deleted rows in a branch's bytes

A common use is to fork production, delete or mask personal data, and give a token for the fork to a test job. That token can
export the file or read raw pages. After `DELETE FROM person`, the deleted addresses were in the export's free pages.

## `secure_delete` is not enough

It was the first fix. In SQLite 3.40.1 with `secure_delete` on, 20,000 rows were inserted in random order, and half were then
masked or deleted. The file still held 5 and 10 of their values, because moving a cell between pages leaves its old bytes in
the unallocated region. The pragma also does nothing for an imported file, or for a branch attached to a connection that has
it off.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Erase in the export and in raw reads | `writable_schema` or a raw write can turn a free page back into a table |
| Erase each page when SQLite writes it | During a `VACUUM` that changes the page size, a write is not a page |
| Erase the written pages at the commit, and all pages at an import | Chosen |

A page's type comes from its first four bytes: in overflow and trunk pages they are a page number, and in a B-tree page they
exceed the page count. Pointer map pages are at computable positions. No tree is walked, so a commit pays one scan of
the free space of each page that it wrote. The first version tracked the written blocks in a bitmap and copied each into a
buffer, with one system call for each spilled page. The transaction's dirty pages are now scanned where they are, and spilled
ones in runs of 64. Neither cost was measured by itself.

## Imports

A commit takes pages in ascending order, and a free page can precede the trunk that lists it. Spooling the upload would need
its size in disk on the query node. Instead the node reads the freelist after the commit, and erases it in a second one.
`pagefork import` erases before it uploads, so its import stays one commit and its checksums match.

With 512-byte pages two values survived in the unused ends of reused overflow pages. Their length is known only from the
owning cell. The command first found them with `dbstat`, and the REST route and unchecked imports kept them.

| Option (only the last was built) | Verdict |
|---|---|
| Run `dbstat` on the branch after the commit | It reads the whole database back, and finds a row above 64 MiB only after it is committed |
| Resolve each list of pages as it arrives, in constant memory | A free page keeps its cells, which then claim reused pages before their real owners do |
| Record cells and links during the upload, and resolve them once the freelist is known | Chosen, for the command too. Runs of consecutive links are a bitmap, and each long row takes up to 64 bytes |

The command tells the node that it has done this, so that a file with very many long rows needs no memory there.
