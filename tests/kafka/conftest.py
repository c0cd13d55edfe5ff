import pytest

from .beam import TOPICS
from .facility import Kafka


@pytest.fixture
def kafka():
    kafka = Kafka(TOPICS)
    yield kafka
    kafka.close()
