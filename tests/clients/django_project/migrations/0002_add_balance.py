from django.contrib.postgres.operations import TrigramExtension
from django.db import migrations, models


class Migration(migrations.Migration):
    dependencies = [("django_project", "0001_create_accounts")]
    operations = [
        TrigramExtension(),
        migrations.AddField("Account", "balance", models.BigIntegerField(default=0)),
    ]
