const url = process.env.DATABASE_URL_WITH_TOKEN;
// Not "turso", whose migrations use ALTER COLUMN, which SQLite does not have in that form.
const dialect = url.startsWith("postgresql:") ? "postgresql" : "sqlite";

export default { dialect, out: `drizzle/${dialect}`, dbCredentials: { url } };
