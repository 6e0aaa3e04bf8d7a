// Runs a Kysely migration on the branch of `pagefork branch run`.

import Database from "better-sqlite3";
import { Kysely, Migrator, PostgresDialect, SqliteDialect, sql } from "kysely";
import pg from "pg";

const isPostgres = process.env.DATABASE_URL.startsWith("postgresql:");

function createDialect() {
  if (isPostgres) {
    const pool = new pg.Pool({ connectionString: process.env.DATABASE_URL_WITH_TOKEN });
    return new PostgresDialect({ pool });
  }
  new Database(":memory:").loadExtension(process.env.PAGEFORK_EXTENSION).close();
  return new SqliteDialect({
    database: new Database(`file:${process.env.DATABASE_URL}?vfs=pagefork`),
  });
}

async function alterColumn({ schema }) {
  await schema
    .alterTable("authors")
    .alterColumn("name", (column) => column.setNotNull())
    .execute();
}

async function rebuildTable(database) {
  await sql`PRAGMA foreign_keys = OFF`.execute(database);
  await database.schema
    .createTable("new_authors")
    .addColumn("id", "integer", (column) => column.primaryKey())
    .addColumn("name", "text", (column) => column.notNull())
    .execute();
  await sql`INSERT INTO new_authors SELECT id, name FROM authors`.execute(database);
  await database.schema.dropTable("authors").execute();
  await database.schema.alterTable("new_authors").renameTo("authors").execute();
  await sql`PRAGMA foreign_keys = ON`.execute(database);
}

const database = new Kysely({ dialect: createDialect() });
const migrations = { require_author_name: { up: isPostgres ? alterColumn : rebuildTable } };
const provider = { getMigrations: async () => migrations };
const { error } = await new Migrator({ db: database, provider }).migrateToLatest();
await database.destroy();
if (error) throw error;
