"""Creates tenants on a cluster with authentication."""

import itertools
from dataclasses import dataclass

from cassandra.cluster import Session

from support.cluster import REPLICATION

tenant_numbers = itertools.count()


@dataclass(frozen=True)
class Tenant:
    """A role, and the keyspace of the same name on which it has all permissions."""

    name: str
    password: str

    @property
    def credentials(self) -> tuple[str, str]:
        return (self.name, self.password)


def create_tenant(superuser: Session, **quotas: int) -> Tenant:
    number = next(tenant_numbers)
    tenant = Tenant(f"tenant_{number:04}", f"password of {number}")
    superuser.execute(f"CREATE KEYSPACE {tenant.name} WITH replication = {REPLICATION}")
    superuser.execute(
        f"CREATE ROLE {tenant.name} WITH PASSWORD = '{tenant.password}' AND LOGIN = true AND OPTIONS = {quotas}"
    )
    superuser.execute(f"GRANT ALL ON KEYSPACE {tenant.name} TO {tenant.name}")
    return tenant
