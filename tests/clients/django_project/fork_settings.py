"""The project on a PostgreSQL branch, with the backend in examples/django."""

from django_project.settings import *

DATABASES["default"]["ENGINE"] = "pagefork_postgresql"
