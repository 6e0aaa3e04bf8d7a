-- Prisma refuses to migrate a database that has tables, but not this one.
CREATE TABLE _prisma_migrations (
  id text PRIMARY KEY NOT NULL,
  checksum text NOT NULL,
  finished_at timestamp,
  migration_name text NOT NULL,
  logs text,
  rolled_back_at timestamp,
  started_at timestamp NOT NULL DEFAULT current_timestamp,
  applied_steps_count integer NOT NULL DEFAULT 0
);
