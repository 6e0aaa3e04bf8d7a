"""Require each author's name."""

from alembic import op

revision = "1"
down_revision = None


def upgrade() -> None:
    with op.batch_alter_table("authors") as batch:
        batch.alter_column("name", nullable=False)
