"""Three classes, so that the parallel runner uses three databases."""

from django.contrib.auth.models import User
from django.db import IntegrityError, connection, transaction
from django.db.models import F
from django.test import TestCase, TransactionTestCase

from django_project.models import Account


class UpdateTest(TestCase):
    def test_update_balance(self) -> None:
        Account.objects.create(name="Ada", balance=100)
        Account.objects.update(balance=F("balance") - 30)
        self.assertEqual(Account.objects.get().balance, 70)


class RollbackTest(TransactionTestCase):
    def test_roll_back_duplicate_name(self) -> None:
        with self.assertRaises(IntegrityError), transaction.atomic():
            Account.objects.create(name="Ada")
            Account.objects.create(name="Ada")
        self.assertEqual(Account.objects.count(), 0)


class WorkerDatabaseTest(TestCase):
    def test_use_copied_database(self) -> None:
        address = "{NAME} {USER}".format_map(connection.settings_dict)
        self.assertRegex(address, r"^test_postgres_\d |-worker-\d(/|$)")
        self.assertEqual(User.objects.count(), 0)
