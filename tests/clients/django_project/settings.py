"""A Django project on the branch at DATABASE_URL, with the token in PGPASSWORD."""

import os
from urllib.parse import unquote, urlsplit

URL = urlsplit(os.environ["DATABASE_URL"])

SECRET_KEY = "test"
INSTALLED_APPS = ["django.contrib.auth", "django.contrib.contenttypes", "django_project"]
DEFAULT_AUTO_FIELD = "django.db.models.BigAutoField"
DATABASES = {
    "default": {
        "ENGINE": "django.db.backends.postgresql",
        "HOST": URL.hostname,
        "PORT": URL.port,
        "USER": unquote(URL.username or ""),
        "NAME": URL.path.removeprefix("/"),
    }
}
