"""Django's migrations, test runner and ORM on the extension."""

import os

import django
from django.conf import settings
from django.core.management import call_command
from django.db import transaction
from django.db.models import F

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

accounts = django.apps.apps.get_model("django_project", "Account").objects
accounts.create(name="Ada", balance=100)
accounts.create(name="Bob", balance=100)
with transaction.atomic():
    accounts.filter(name="Ada").update(balance=F("balance") - 30)
    accounts.filter(name="Bob").update(balance=F("balance") + 30)
