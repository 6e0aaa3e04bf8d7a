"""Django's migrations, test runner and ORM on the extension."""

import os

import django
from django.conf import settings
from django.core.management import call_command
from django.db import connection, transaction
from django.db.models import F, Index, Q, UniqueConstraint, Value
from django.db.models.functions import Coalesce, Collate, Concat, Length, Lower, Trim, Upper

from extension_loader import load_extension

load_extension()
name = f"file:{os.environ['DATABASE_URL']}?vfs=pagefork"
database = {"ENGINE": "django.db.backends.sqlite3", "NAME": name, "TEST": {"NAME": name}}
settings.configure(
    DATABASES={"default": database},
    DEFAULT_AUTO_FIELD="django.db.models.BigAutoField",
    INSTALLED_APPS=["django.contrib.auth", "django.contrib.contenttypes", "django_project"],
)
django.setup()
for target in [[], ["auth", "zero"], []]:
    call_command("migrate", *target)
tests = ["django_project.tests.UpdateTest", "django_project.tests.RollbackTest"]
call_command("test", *tests, keepdb=True)

account_model = django.apps.apps.get_model("django_project", "Account")
with connection.schema_editor() as editor:
    for constraint in [
        UniqueConstraint(Lower("name").desc(), "balance", name="folded_name"),
        UniqueConstraint(fields=["name"], condition=Q(balance__isnull=False), name="funded_name"),
        UniqueConstraint(Coalesce("balance", Value(-1)), "name", name="default_balance"),
    ]:
        editor.add_constraint(account_model, constraint)
    for index in [
        Index(fields=["-balance", "name"], name="ranking"),
        Index(Upper(Trim("name")), Length("name"), Collate("name", "nocase"), name="normalized"),
        Index(Concat("name", "name"), name="concatenated"),
        Index(fields=["name"], condition=Q(balance__gt=0, name__startswith="A"), name="prefix"),
        Index(fields=["id"], condition=~Q(name__in=["a"]) | Q(balance__range=(1, 9)), name="range"),
    ]:
        editor.add_index(account_model, index)

accounts = account_model.objects
accounts.create(name="Ada", balance=100)
accounts.create(name="Bob", balance=100)
with transaction.atomic():
    accounts.filter(name="Ada").update(balance=F("balance") - 30)
    accounts.filter(name="Bob").update(balance=F("balance") + 30)
