"""The project on a SQLite branch, with the backend in examples/django."""

import os

from django_project.settings import *

NAME = f"file:{os.environ['DATABASE_URL']}?vfs=pagefork"
DATABASES = {"default": {"ENGINE": "pagefork_sqlite", "NAME": NAME}}
